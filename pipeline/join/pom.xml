<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.labeljoin</groupId>
    <artifactId>labeljoin</artifactId>
    <version>0.4.1-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>labeljoin-join</artifactId>
  <description>The distributed join: partition placement, shuffle, checkpoints and queries.</description>
  <properties>
    <tests.areConcurrent>true</tests.areConcurrent>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-join-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
