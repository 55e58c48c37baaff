<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.takt</groupId>
  <artifactId>takt</artifactId>
  <version>0.6.0</version>
  <packaging>pom</packaging>
  <name>Takt</name>
  <description>A cluster engine that runs streaming and iterative jobs as small, deterministic batches.</description>

  <modules>
    <module>api</module>
    <module>core/base</module>
    <module>core/runtime</module>
    <module>core/store</module>
    <module>core/engine-model</module>
    <module>core/engine</module>
    <module>core/platform</module>
    <module>connectors/builtin</module>
    <module>connectors/kafka</module>
    <module>connectors/s3</module>
    <module>connectors/parquet</module>
    <module>server/node</module>
    <module>server/broker</module>
    <module>server/jobs</module>
    <module>clients/java</module>
    <module>clients/commands</module>
    <module>clients/tools</module>
    <module>clients/cli</module>
    <module>testkit</module>
    <module>testing/sim</module>
    <module>testing/simworld</module>
    <module>testing/reference</module>
    <module>testing/support</module>
    <module>dist</module>
    <module>starter</module>
    <module>starter/model-life</module>
  </modules>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <kafka.version>4.4.0</kafka.version>
    <formatter.version>1.28.0</formatter.version>
    <!-- Most tests end before the optimizing compiler would repay its work. -->
    <test.jit>-XX:TieredStopAtLevel=1</test.jit>
    <!-- These tests mostly wait for a broker, and each process has its own. -->
    <kafka.test.forks>0.1C</kafka.test.forks>
    <errorprone>-Xplugin:ErrorProne -XepDisableWarningsInGeneratedCode -Xep:ArrayRecordComponent:OFF -Xep:EnumOrdinal:OFF -Xep:MissingSummary:OFF</errorprone>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-api</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-base</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-simworld</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-test-support</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-runtime</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-store</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-engine-model</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-engine</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-parquet</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-s3</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-connectors</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-broker</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-kafka</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-jobs</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-reference</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-platform</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-sim</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-testkit</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-client</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-server</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-commands</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-tools</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.takt</groupId><artifactId>takt-cli</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId><version>2.23.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>6.1.3</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-bom</artifactId><version>2.0.20</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-bom</artifactId><version>9.11.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>org.apache.zookeeper</groupId><artifactId>zookeeper</artifactId><version>3.9.6</version></dependency>
      <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.14.0</version></dependency>
      <dependency><groupId>com.google.re2j</groupId><artifactId>re2j</artifactId><version>1.8</version></dependency>
      <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-clients</artifactId><version>${kafka.version}</version></dependency>
      <dependency><groupId>at.yawk.lz4</groupId><artifactId>lz4-java</artifactId><version>1.11.2</version></dependency>
      <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>${kafka.version}</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.2.0</version></plugin>
        <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.11.0</version></plugin>
        <plugin><artifactId>maven-assembly-plugin</artifactId><version>3.8.0</version></plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.6.1</version>
          <configuration>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
            <redirectTestOutputToFile>true</redirectTestOutputToFile>
            <argLine>-XX:+UseParallelGC ${test.jit}</argLine>
            <environmentVariables><TAKT_JAVA_OPTS>${test.jit}</TAKT_JAVA_OPTS></environmentVariables>
          </configuration>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>3.11.0</version>
          <configuration>
            <java>
              <googleJavaFormat><version>${formatter.version}</version></googleJavaFormat>
            </java>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- Runs the same tests, but the slow suites at the same time and not one after another. It is off
         because it gains nothing without -T and cores to spare, and because "-pl connectors/kafka" then runs no test.
         Turn it on for a full run, as .ci/run does. See journal/measurements/build-time.md. -->
    <profile>
      <id>side-by-side</id>
      <modules><module>testing/suites</module></modules>
    </profile>
    <!-- The formatter uses the compiler's insides, and no release of it runs on both 17 and 25. -->
    <profile>
      <id>newer-jdk</id>
      <activation><jdk>[21,)</jdk></activation>
      <properties><formatter.version>1.30.0</formatter.version></properties>
    </profile>
    <!-- On unless -Dquick is given: the formatter, Error Prone on all code, NullAway on the source.
         -Dquick gains a shorter build; by how much was not measured. It is off so that no unlinted code
         lands. Turn it on while you edit and test. No journal entry covers it. -->
    <profile>
      <id>lint</id>
      <activation><property><name>!quick</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <executions>
              <execution><phase>validate</phase><goals><goal>check</goal></goals></execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <failOnWarning>true</failOnWarning>
              <compilerArgs>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>${errorprone} -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=takt</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.42.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.self="override">
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>${errorprone} -Xep:NullAway:OFF -XepOpt:NullAway:AnnotatedPackages=takt</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
