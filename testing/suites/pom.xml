<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>takt-suites</artifactId>
  <packaging>pom</packaging>
  <description>
    Maven starts a module only after the tests of all that it depends on. With -Pside-by-side, a module with slow tests
    only compiles them, and its namesake here, on which nothing depends, runs them in that module's folder.
  </description>
  <modules>
    <module>broker</module>
    <module>kafka</module>
  </modules>
  <properties>
    <tested.folder>${project.basedir}/../../../${tested}</tested.folder>
  </properties>
  <!-- The tested modules' own test dependencies, which Maven does not pass on. -->
  <dependencies>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId><version>1.5.38</version><scope>test</scope></dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-test-support</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <executions>
            <execution><goals><goal>test</goal></goals></execution>
          </executions>
          <configuration>
            <failIfNoTests>true</failIfNoTests>
            <workingDirectory>${tested.folder}</workingDirectory>
            <testClassesDirectory>${tested.folder}/target/test-classes</testClassesDirectory>
            <reportsDirectory>${tested.folder}/target/surefire-reports</reportsDirectory>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
