package coop.tidewater.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Where a command saves something. It may replace any file but a key, which cannot be had again. */
final class OutputFile implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) throws IOException {
        Path file = Path.of(text);
        if (Files.isRegularFile(file) && file.toRealPath().toString().endsWith(".key")) {
            throw new TypeConversionException(text + " is a key, which would be lost. Name another file");
        }
        return file;
    }
}
