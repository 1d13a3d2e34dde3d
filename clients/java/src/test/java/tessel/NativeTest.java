package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests how the native library is called. */
class NativeTest {
  /**
   * Makes the certificates one pipe, and keeps its reader waiting. It prints a line at each step.
   */
  private static final String SLOW_FILES =
      "mkfifo pipe; for it in ca cert key; do ln -s pipe $it.pem; done; echo; "
          + "exec 3>pipe; rm pipe; echo; exec sleep 60";

  @Test
  void aRequestThatWaitsForAFileHoldsUpNoCollection(@TempDir Path folder) throws Exception {
    Process files = new ProcessBuilder("sh", "-c", SLOW_FILES).directory(folder.toFile()).start();
    FutureTask<Void> request = new FutureTask<>(() -> Tessel.useIdentity(folder), null);
    try {
      assertEquals('\n', files.getInputStream().read());
      new Thread(request).start();
      assertEquals('\n', files.getInputStream().read());
      System.gc();
      assertFalse(files.waitFor(200, TimeUnit.MILLISECONDS), "the collection waited for the file");
    } finally {
      files.destroy();
    }
    assertThrows(ExecutionException.class, request::get);
  }
}
