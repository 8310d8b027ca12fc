<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>hopproof-lab</artifactId>
  <description>Topology generator, launcher, load generator and history checker</description>

  <dependencies>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-daemon</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-net</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
      <version>9.9.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <!-- A lab starts its daemons with the options that production uses. -->
      <resource>
        <directory>../packaging/conf</directory>
        <targetPath>org/hopproof/lab/cluster</targetPath>
        <includes>
          <include>*.jvm.options</include>
        </includes>
      </resource>
      <resource>
        <directory>../routers</directory>
        <targetPath>org/hopproof/lab/bench/interfaces</targetPath>
        <includes>
          <include>bird-hopproof.conf</include>
        </includes>
      </resource>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <hopproof.lab.outputDirectory>${project.build.directory}/lab-output</hopproof.lab.outputDirectory>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
