<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt-suites</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>takt-broker-suite</artifactId>
  <packaging>pom</packaging>
  <properties><tested>server/broker</tested></properties>
  <dependencies>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-broker</artifactId></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin><artifactId>maven-surefire-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
