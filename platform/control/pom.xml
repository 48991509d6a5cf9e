<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.labeljoin</groupId>
    <artifactId>labeljoin</artifactId>
    <version>0.4.1-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>labeljoin-control</artifactId>
  <description>Election, membership, cuts and completeness.</description>
  <properties>
    <tests.areConcurrent>true</tests.areConcurrent>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
