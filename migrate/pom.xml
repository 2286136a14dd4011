<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>coop.tidewater</groupId>
    <artifactId>commons-ledger</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>migrate</artifactId>
  <description>The frozen rules of earlier versions, and what reads their stored data. Nothing in it gossips or serves.</description>

  <dependencies>
    <dependency>
      <groupId>coop.tidewater</groupId>
      <artifactId>ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
