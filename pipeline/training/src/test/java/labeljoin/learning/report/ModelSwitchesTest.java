package labeljoin.learning.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.join.Pages;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.ServedModels;
import labeljoin.learning.importer.ImportedModel;
import org.junit.jupiter.api.Test;

class ModelSwitchesTest {
  /** By version, from 1. Each takes effect at 100 times its number. */
  private static final List<Map<String, String>> NOTES =
      List.of(
          Map.of(),
          Map.of("tree_count", "7"),
          Map.of(ImportedModel.SOURCE_HASH_NOTE, "first"),
          Map.of(ImportedModel.SOURCE_HASH_NOTE, "first", Manifest.NEW_THRESHOLD_NOTE, "3"),
          Map.of(ImportedModel.SOURCE_HASH_NOTE, "second"),
          Map.of(Manifest.ROLLBACK_NOTE, "1"),
          Map.of(),
          Map.of());

  @Test
  void onlyAnotherSourceOfTheModelIsASwitch() {
    assertThat(readTimes(0)).containsExactly(100L, 300L, 500L, 600L, 700L);
    assertThat(readTimes(3)).containsExactly(500L, 600L, 700L);
    assertThat(readTimes(7)).isEmpty();
  }

  private static List<Long> readTimes(int firstVersion) {
    ServedModels models =
        (ServedModels)
            Proxy.newProxyInstance(
                ServedModels.class.getClassLoader(),
                new Class<?>[] {ServedModels.class},
                (_, _, arguments) -> createPages((int) arguments[0]));
    return ModelSwitches.readTimes(models, firstVersion).join();
  }

  private static Pages<Manifest> createPages(int afterVersion) {
    Iterator<Manifest> manifests =
        IntStream.rangeClosed(afterVersion + 1, NOTES.size())
            .mapToObj(
                version ->
                    new Manifest(
                        version,
                        version - 1,
                        0,
                        100L * version,
                        "",
                        1,
                        List.of(),
                        NOTES.get(version - 1),
                        null))
            .iterator();
    return new Pages<>() {
      @Override
      public CompletableFuture<List<Manifest>> readNext() {
        return CompletableFuture.completedFuture(
            manifests.hasNext() ? List.of(manifests.next()) : List.of());
      }

      @Override
      public void close() {}
    };
  }
}
