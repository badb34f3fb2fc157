package dev.headstart.scorer.onnx;

import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads ONNX Runtime without leaving files behind. Thread-safe.
 *
 * <p>ONNX Runtime extracts its native libraries to a new temporary directory in every process, and
 * deletes them only on a normal exit. Workers often end by SIGKILL, so this class unlinks the files
 * as soon as they are mapped.
 */
final class OnnxEnvironment {
  private static final Logger LOG = LoggerFactory.getLogger(OnnxEnvironment.class);

  private OnnxEnvironment() {}

  static synchronized OrtEnvironment getEnvironment() throws OrtException {
    OrtEnvironment environment;
    try {
      environment = OrtEnvironment.getEnvironment();
    } catch (UnsatisfiedLinkError | ExceptionInInitializerError e) {
      throw new IllegalStateException(
          "cannot load ONNX Runtime's native library; it needs an x64 or aarch64 platform, and"
              + " java.io.tmpdir="
              + System.getProperty("java.io.tmpdir")
              + " must be a writable directory that is not mounted noexec",
          e);
    }
    environment.setTelemetry(false);
    deleteExtractedLibraries();
    return environment;
  }

  private static void deleteExtractedLibraries() {
    try {
      // No public API returns the directory. NativeLibraryCleanupTest guards this field's name.
      Field field = Class.forName("ai.onnxruntime.OnnxRuntime").getDeclaredField("tempDirectory");
      field.setAccessible(true);
      if (field.get(null) instanceof Path directory && Files.isDirectory(directory)) {
        try (DirectoryStream<Path> libraries = Files.newDirectoryStream(directory)) {
          for (Path library : libraries) {
            Files.delete(library);
          }
        }
        Files.delete(directory);
      }
    } catch (ReflectiveOperationException | IOException e) {
      LOG.warn("Cannot delete ONNX Runtime's extracted libraries before exit: {}", e.toString());
    }
  }
}
