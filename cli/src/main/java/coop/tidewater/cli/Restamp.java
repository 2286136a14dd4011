package coop.tidewater.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A step of the build. Picocli's classes are compiled for Java 5, which the JVM's ahead-of-time cache leaves out. This gives them the stack
 * maps and the version of Java 8, and changes no instruction.
 */
public final class Restamp {
    private Restamp() {}

    /** @param arguments picocli's jar, which is on the class path too */
    public static void main(String[] arguments) throws IOException {
        ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
        ClassTransform newer = (out, element) -> out.with(
                element instanceof ClassFileVersion ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0) : element);
        ClassTransform withMaps = newer.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
                Stream<Path> files = Files.list(jar.getPath("picocli"))) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".class")).toList()) {
                Files.write(file, format.transformClass(format.parse(file), withMaps));
            }
        }
    }
}
