<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt-suites</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>takt-kafka-suite</artifactId>
  <packaging>pom</packaging>
  <properties><tested>connectors/kafka</tested></properties>
  <dependencies>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-kafka</artifactId></dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-broker</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>connect-mirror</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration><forkCount>${kafka.test.forks}</forkCount></configuration>
      </plugin>
    </plugins>
  </build>
</project>
