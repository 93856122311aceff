<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spongepool</groupId>
    <artifactId>spongepool-parent</artifactId>
    <version>0.3.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>spongepool-adapter</artifactId>
  <description>Sessions, fallback to local disk, failure records and counters for all engine adapters</description>

  <properties>
    <maven.compiler.release>8</maven.compiler.release>
    <skip.sources.and.javadoc>false</skip.sources.and.javadoc>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-client</artifactId>
    </dependency>
    <!-- Every supported engine ships SLF4J. -->
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
      <version>${slf4j.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-cluster</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
