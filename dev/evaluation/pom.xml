<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.labeljoin</groupId>
    <artifactId>labeljoin</artifactId>
    <version>0.4.1-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>labeljoin-evaluation</artifactId>
  <description>Compares the learner with other treatments of delayed labels.</description>
  <properties>
    <tests.areConcurrent>true</tests.areConcurrent>
    <tests.threadsPerCore>0.5</tests.threadsPerCore>
    <tests.areSkipped>${skipLongTests}</tests.areSkipped>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-model</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-join-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.labeljoin</groupId>
      <artifactId>labeljoin-training</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
