<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>hopproof-integration-tests</artifactId>
  <description>Tests on real processes, routers and a browser, of released data, and of the architecture</description>

  <properties>
    <!-- Tests on real routers mostly wait for BGP. -->
    <test.threadsPerCore>0.5</test.threadsPerCore>
  </properties>

  <dependencies>
    <!-- First on the class path: the manifest of hopproof.jar leads to the lab's jar of the previous build. -->
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-lab</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-lab-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-cli</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-formats</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-net</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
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
  <profiles>
    <!-- The tests that unpack the release archive (*IT), which -Dquick does not build. -->
    <profile>
      <id>release</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <includes>
                <include>*Test</include>
                <include>*IT</include>
              </includes>
              <systemPropertyVariables>
                <hopproof.archive>${project.basedir}/../cli/target/hopproof-${project.version}.tar.gz</hopproof.archive>
              </systemPropertyVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
