<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tenure</groupId>
    <artifactId>tenure-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>

  <artifactId>tenure-server-modules</artifactId>
  <packaging>pom</packaging>
  <description>The parts of the server. Each may use only those that its pom names, and what they use.</description>

  <modules>
    <module>values</module>
    <module>base</module>
    <module>net</module>
    <module>kv</module>
    <module>raft</module>
    <module>legacy</module>
    <module>store</module>
    <module>cluster</module>
    <module>coordinator</module>
    <module>runtime</module>
    <module>sql</module>
    <module>script</module>
    <module>yjs</module>
    <module>host</module>
    <module>code</module>
    <module>operations</module>
    <module>edge</module>
    <module>http</module>
  </modules>

  <dependencies>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addClasspath>false</addClasspath>
            </manifest>
          </archive>
        </configuration>
        <executions>
          <!-- Other modules' tests use these classes. Maven looks for the jar even when it skips all tests. -->
          <execution>
            <id>fixtures</id>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${server.test.jvms}</forkCount>
          <!-- A fixture then finds the repository's files from every module's tests. -->
          <workingDirectory>${project.basedir}/../..</workingDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The node runs these tests instead. See its pom. -->
    <profile>
      <id>pooled</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <skipTests>true</skipTests>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
