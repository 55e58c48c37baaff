<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>takt-sim</artifactId>
  <properties>
    <!-- These tests do repay the optimizing compiler, if it inlines less. -->
    <test.jit>-XX:MaxInlineLevel=5 -XX:InlineSmallCode=1000</test.jit>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-jobs</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-reference</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-simworld</artifactId>
    </dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-test-support</artifactId><scope>test</scope></dependency>
  </dependencies>
  <profiles>
    <!-- Leaves half of the cores to the suites that run in real time. -->
    <profile>
      <id>side-by-side</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <systemPropertyVariables>
                <junit.jupiter.execution.parallel.config.dynamic.factor>0.5</junit.jupiter.execution.parallel.config.dynamic.factor>
              </systemPropertyVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
