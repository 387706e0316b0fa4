<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure-server-modules</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>tenure-server-coordinator</artifactId>
  <description>The state machine of the cluster's map: nodes, replicas, and which hosts serve which shard.</description>

  <dependencies>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-base</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-kv</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-legacy</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-base</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
