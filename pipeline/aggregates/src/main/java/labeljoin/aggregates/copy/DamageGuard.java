package labeljoin.aggregates.copy;

import java.util.function.Consumer;
import labeljoin.aggregates.store.DamagedStoreException;
import labeljoin.core.runtime.EventLoop;

/** A view of a loop on which a damaged store is an expected fault, and does not stop the role. */
record DamageGuard(EventLoop loop, Consumer<DamagedStoreException> onDamage) implements EventLoop {
  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  @Override
  public Timer scheduleMicros(long delayMicros, Runnable task) {
    return loop.scheduleMicros(delayMicros, () -> runTask(task));
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (DamagedStoreException e) {
      onDamage.accept(e);
    }
  }
}
