<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spongepool</groupId>
    <artifactId>spongepool-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>spongepool-mount</artifactId>
  <description>A FUSE file system for the temporary files of any program</description>

  <dependencies>
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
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
