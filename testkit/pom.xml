<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>takt-testkit</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
      <scope>test</scope>
    </dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-test-support</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- In a release's lib folder, this one jar then brings all that a user's test needs. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifest><addClasspath>true</addClasspath></manifest></archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
