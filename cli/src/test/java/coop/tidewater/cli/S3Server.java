package coop.tidewater.cli;

import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A real S3 server, S3Proxy, as a child process that keeps its buckets in a folder. */
final class S3Server implements AutoCloseable {
    final URI endpoint;
    private final Process process;

    S3Server(Path folder, Address address, String bucket) throws IOException, InterruptedException {
        endpoint = URI.create("http://" + address);
        Files.createDirectories(folder.resolve("buckets").resolve(bucket));
        Path classPath = folder.resolve("classpath");
        Path log = folder.resolve("log");
        int failed = run(
                        log,
                        "mvn",
                        "-B",
                        "-q",
                        "-f",
                        "../lab/s3/pom.xml",
                        "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath",
                        "-Dmdep.outputFile=" + classPath)
                .waitFor();
        if (failed != 0) {
            throw new IOException(Files.readString(log));
        }
        System.setProperty("aws.accessKeyId", "archive");
        System.setProperty("aws.secretAccessKey", "for a test");
        Path settings =
                Files.writeString(folder.resolve("settings"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=archive
                s3proxy.credential=for a test
                jclouds.provider=filesystem-nio2
                jclouds.identity=none
                jclouds.credential=none
                jclouds.filesystem.basedir=%s
                """.formatted(endpoint, folder.resolve("buckets")));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        process = run(
                log,
                java,
                "-DLOG_LEVEL=warn",
                "-cp",
                Files.readString(classPath),
                "org.gaul.s3proxy.Main",
                "--properties",
                settings.toString());
        while (!isListening(address)) {
            if (process.waitFor(100, TimeUnit.MILLISECONDS)) {
                throw new IOException(Files.readString(log));
            }
        }
    }

    private static Process run(Path log, String... command) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    private static boolean isListening(Address address) {
        try (var _ = new Socket(address.host(), address.port())) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
