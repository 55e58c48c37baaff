<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>model-life</artifactId>
  <version>1.0</version>

  <properties>
    <takt.version>0.6.0</takt.version>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.microsoft.onnxruntime</groupId>
      <artifactId>onnxruntime</artifactId>
      <version>1.20.0</version>
    </dependency>
    <!-- The cluster has the API, so it stays out of the job's jar. -->
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-api</artifactId>
      <version>${takt.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.takt</groupId>
      <artifactId>takt-testkit</artifactId>
      <version>${takt.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>${project.artifactId}</finalName>
    <plugins>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
      <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version></plugin>
      <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
      <!-- A job is one jar, so its libraries go inside. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.0</version>
        <executions>
          <execution><goals><goal>shade</goal></goals></execution>
        </executions>
        <configuration>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <artifactSet>
            <includes><include>com.microsoft.onnxruntime:*</include></includes>
          </artifactSet>
          <filters>
            <filter>
              <artifact>com.microsoft.onnxruntime:*</artifact>
              <excludes>
                <exclude>ai/onnxruntime/native/win*/**</exclude>
                <exclude>ai/onnxruntime/native/osx*/**</exclude>
                <exclude>META-INF/MANIFEST.MF</exclude>
              </excludes>
            </filter>
          </filters>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
              <!-- ONNX Runtime is never unloaded, so all jobs and upgrades in a process share one copy. -->
              <manifestEntries><Takt-Load-Once>ai/onnxruntime/</Takt-Load-Once></manifestEntries>
            </transformer>
          </transformers>
        </configuration>
      </plugin>
      <!-- Optional: "mvn spotless:apply" formats the code. -->
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java><googleJavaFormat/></java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- With -Dtakt.home=/absolute/folder, the jars come from an unpacked release. -->
    <profile>
      <id>release</id>
      <activation><property><name>takt.home</name></property></activation>
      <dependencies>
        <dependency>
          <groupId>dev.takt</groupId>
          <artifactId>takt-api</artifactId>
          <version>${takt.version}</version>
          <scope>system</scope>
          <systemPath>${takt.home}/lib/takt-api-${takt.version}.jar</systemPath>
        </dependency>
        <!-- Its manifest names the jars beside it that it needs. -->
        <dependency>
          <groupId>dev.takt</groupId>
          <artifactId>takt-testkit</artifactId>
          <version>${takt.version}</version>
          <scope>system</scope>
          <systemPath>${takt.home}/lib/takt-testkit-${takt.version}.jar</systemPath>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
