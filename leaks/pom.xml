<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>hopproof-leaks</artifactId>
  <description>The index of current leaks, incidents, their webhook, and the source of public ASPA records</description>

  <dependencies>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-router</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-base</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.client5</groupId>
      <artifactId>httpclient5</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-javalite</artifactId>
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
