<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>hopproof-simd</artifactId>
  <description>BLAKE3's compression function, scalar and on the Vector API</description>

  <properties>
    <!-- javac always warns of an incubating module, and its release option hides that module on later JDKs. -->
    <maven.compiler.failOnWarning>false</maven.compiler.failOnWarning>
    <maven.compiler.release />
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.children="append">
            <arg>--add-modules=jdk.incubator.vector</arg>
          </compilerArgs>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
