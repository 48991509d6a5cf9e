package labeljoin.node;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * The components reach the outside world through {@code NodeContext} alone, so that the simulator
 * can run them.
 */
class DeterminismTest {
  private static final JavaClasses COMPONENTS =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(
              "labeljoin.core",
              "labeljoin.log",
              "labeljoin.storage",
              "labeljoin.join",
              "labeljoin.learning",
              "labeljoin.control",
              "labeljoin.scoring",
              "labeljoin.aggregates",
              "labeljoin.node");

  private static final Pattern FORBIDDEN_TYPE =
      Pattern.compile(
          "java\\.net\\..*|io\\.netty\\..*|java\\.nio\\.channels\\..*Channel|java\\.nio\\.file\\.(Files|Path)|java\\.io\\.(File|FileInputStream|FileOutputStream|RandomAccessFile)"
              + "|java\\.lang\\.Thread|java\\.util\\.Timer|java\\.security\\.SecureRandom|java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)");

  private static final Pattern FORBIDDEN_CALL =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\.\\w+\\.now.*|java\\.lang\\.Math\\.random.*|java\\.util\\.UUID\\.randomUUID.*"
              + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|java\\..*\\.parallel(Stream)?\\(\\)"
              + "|java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor|\\w+Async\\([^,]*\\)).*");

  @Test
  void componentsUseNoSocketFileOrThread() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(FORBIDDEN_TYPE.pattern())
        .check(COMPONENTS);
  }

  @Test
  void componentsUseNoSystemClockOrUnseededRandomness() {
    noClasses()
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.<JavaCall<?>>describe(
                "the target is nondeterministic",
                call -> FORBIDDEN_CALL.matcher(call.getTarget().getFullName()).matches()))
        .check(COMPONENTS);
  }
}
