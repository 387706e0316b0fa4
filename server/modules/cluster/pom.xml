<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure-server-modules</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>tenure-server-cluster</artifactId>
  <description>A node's view of the cluster: its copy of the map, each group's leader, and how to ask a group.</description>

  <dependencies>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-base</artifactId>
      <version>${project.version}</version>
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
