<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>hopproof-verifier</artifactId>
  <description>Answer cache, evaluation of paths and watched routes</description>

  <dependencies>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-net</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
