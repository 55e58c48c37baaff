<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.takt</groupId>
    <artifactId>takt</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>takt-parquet</artifactId>
  <dependencies>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-connectors</artifactId></dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-s3</artifactId></dependency>
    <!-- Despite its name it brings no Hadoop, and the classes that need that are never loaded. -->
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-hadoop</artifactId>
      <version>1.18.2</version>
      <!-- These serve only Hadoop's codecs. -->
      <exclusions>
        <exclusion><groupId>org.xerial.snappy</groupId><artifactId>snappy-java</artifactId></exclusion>
        <exclusion><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId></exclusion>
        <exclusion><groupId>commons-pool</groupId><artifactId>commons-pool</artifactId></exclusion>
        <exclusion><groupId>javax.annotation</groupId><artifactId>javax.annotation-api</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency><groupId>io.airlift</groupId><artifactId>aircompressor</artifactId><version>2.0.3</version></dependency>
    <dependency><groupId>dev.takt</groupId><artifactId>takt-test-support</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
