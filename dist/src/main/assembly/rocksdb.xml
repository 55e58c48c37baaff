<?xml version="1.0" encoding="UTF-8"?>
<!-- RocksDB's jar without the libraries for platforms that Takt does not run on, which take 75 MB. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>rocksdb</id>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <useProjectArtifact>false</useProjectArtifact>
      <includes><include>org.rocksdb:rocksdbjni</include></includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>org/**</include>
          <include>librocksdbjni-linux64*.so</include>
          <include>librocksdbjni-linux-aarch64*.so</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
