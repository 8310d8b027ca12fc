<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hopproof</groupId>
    <artifactId>hopproof-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hopproof-lab-cli</artifactId>
  <description>The lab's commands and the release archive</description>

  <properties>
    <!-- Holds hopproof.jar, whose manifest names lib/ and the optional lab/. -->
    <installation.directory>${project.basedir}/../cli/target</installation.directory>
  </properties>

  <dependencies>
    <!-- First on the class path: the manifest of hopproof.jar leads to the lab's jar of the previous build. -->
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-lab</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hopproof</groupId>
      <artifactId>hopproof-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <finalName>hopproof-lab-cli</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <outputDirectory>${installation.directory}/lab</outputDirectory>
              <archive>
                <manifest>
                  <addClasspath>true</addClasspath>
                </manifest>
              </archive>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- An earlier phase than the archive's, since the order of plugins within one depends on the profiles. -->
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <!-- The lab and the libraries that only it uses. The others are in lib/. -->
              <includeArtifactIds>hopproof-lab,HdrHistogram</includeArtifactIds>
              <outputDirectory>${installation.directory}/lab</outputDirectory>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <!-- The release archive. The launcher script skips it with -Dquick. -->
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
            <artifactId>maven-assembly-plugin</artifactId>
            <version>3.8.0</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>single</goal>
                </goals>
                <configuration>
                  <descriptors>
                    <descriptor>${project.basedir}/../packaging/archive.xml</descriptor>
                  </descriptors>
                  <finalName>hopproof-${project.version}</finalName>
                  <outputDirectory>${installation.directory}</outputDirectory>
                  <appendAssemblyId>false</appendAssemblyId>
                  <attach>false</attach>
                  <overrideUid>0</overrideUid>
                  <overrideGid>0</overrideGid>
                  <overrideUserName>root</overrideUserName>
                  <overrideGroupName>root</overrideGroupName>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
