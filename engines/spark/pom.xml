<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spongepool</groupId>
    <artifactId>spongepool-agent-parent</artifactId>
    <version>0.3.0</version>
    <relativePath>../agent/parent</relativePath>
  </parent>
  <artifactId>spongepool-spark</artifactId>
  <description>Java agent for Spark spills</description>

  <properties>
    <agent.class>io.spongepool.spark.SparkAgent</agent.class>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>4.3.0</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.trino.tpch</groupId>
      <artifactId>tpch</artifactId>
      <version>1.2</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- Only orders the build. -->
    <dependency>
      <groupId>io.spongepool</groupId>
      <artifactId>spongepool-spark-runtime-3.5</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
      <type>pom</type>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <configuration>
              <!-- A running agent of 0.2.0 reads CheckedIterator from this jar, and needs the adapter's original names in it.
                   So that entry stays as compiled, and this agent's own copy has another name. -->
              <relocations combine.children="append">
                <relocation>
                  <pattern>io.spongepool.spark.CheckedIterator</pattern>
                  <shadedPattern>io.spongepool.spark.RelocatedCheckedIterator</shadedPattern>
                  <includes>
                    <include>io.spongepool.spark.CheckedIterator</include>
                  </includes>
                </relocation>
              </relocations>
              <transformers combine.children="append">
                <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
                  <resource>io/spongepool/spark/CheckedIterator.class</resource>
                  <file>${project.build.outputDirectory}/io/spongepool/spark/CheckedIterator.class</file>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
