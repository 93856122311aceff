<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spongepool</groupId>
    <artifactId>spongepool-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>spongepool-cli</artifactId>
  <description>The spongepool command</description>

  <properties>
    <!-- Test classes run concurrently where there are ten cores for each. -->
    <forkCount>0.1C</forkCount>
  </properties>

  <dependencies>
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
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-client</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
      <type>test-jar</type>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
