<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure-server-modules</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>tenure-server-legacy</artifactId>
  <description>Reads what earlier releases have stored.</description>

  <dependencies>
    <dependency>
      <groupId>io.tenure</groupId>
      <artifactId>tenure-server-base</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
