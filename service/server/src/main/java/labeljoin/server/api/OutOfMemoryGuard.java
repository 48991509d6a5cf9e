package labeljoin.server.api;

import labeljoin.server.process.ProcessContext;

/**
 * Stops the node after an {@link OutOfMemoryError} in the API. Netty only logs one, which leaves
 * the interrupted calls without a reply on a node that reports ready.
 */
public final class OutOfMemoryGuard {
  private OutOfMemoryGuard() {}

  public static void haltIfOutOfMemory(Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      ProcessContext.halt(failure);
    }
  }

  public static Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (OutOfMemoryError failure) {
        ProcessContext.halt(failure);
      }
    };
  }
}
