package labeljoin.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import labeljoin.core.runtime.NodeContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The rules of docs/internals/architecture.md. Maven alone would let a module use the dependencies
 * of its dependencies. {@code DeterminismTest} has the rules on I/O, threads and clocks.
 */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/dev/testkit/"))
          .importPackages("labeljoin");

  private static final String MODEL =
      "learning.model learning.learner learning.gate learning.importer learning.declaration learning.quality";
  private static final String RUNTIME =
      "server.runtime server.peer server.security server.s3 server.process";
  private static final String JOIN =
      "join.partition join.coordinator join.joiner join.shuffle join.checkpoint join.cold join.query";

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // packages, the other packages that they may use
    "core,",
    "storage, core",
    "control, core",
    RUNTIME + ", core",
    "server.zookeeper, core control.agent " + RUNTIME,
    "log, core",
    "aggregates, core",
    "join.store, core",
    JOIN + ", core storage join.store",
    MODEL + ", core",
    "learning.serving, core storage learning.model",
    "scoring, core",
    "learning.trainer, core learning.serving learning.report " + MODEL,
    "learning.report, core learning.declaration learning.quality",
    "node, core storage control aggregates log join.partition join.coordinator join.joiner join.shuffle join.query join.checkpoint learning.serving learning.trainer learning.report learning.quality scoring",
    "server, core storage control scoring join.checkpoint join.cold join.partition learning.trainer learning.importer learning.declaration learning.report learning.quality node api client",
    "client api,",
    "adminclient,",
    "connectors, core client api aggregates.index aggregates.store join.store",
    "cli, core server connectors client api adminclient"
  })
  void usesOnlyTheModulesBelowIt(String packages, String dependencies) {
    String allowed = packages + (dependencies == null ? "" : " " + dependencies);
    classes()
        .that()
        .resideInAnyPackage(toPatterns(packages))
        .should()
        .onlyDependOnClassesThat(
            JavaClass.Predicates.resideOutsideOfPackage("labeljoin..")
                .or(JavaClass.Predicates.resideInAnyPackage(toPatterns(allowed))))
        .check(PRODUCT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "org.apache.zookeeper.., server.zookeeper",
    "org.apache.curator.., server.zookeeper",
    "org.apache.kafka.., connectors.kafka",
    "org.apache.parquet.., connectors.parquet",
    "picocli.., cli"
  })
  void keepsALibraryInOnePackage(String library, String owner) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPatterns(owner))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(PRODUCT);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("labeljoin.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void modelIsPureComputation() {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(MODEL))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(NodeContext.class)
        .check(PRODUCT);
  }

  @Test
  void componentsTakeTheirLoopsFromOneTable() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "labeljoin.core.runtime", "labeljoin.server.process", "labeljoin.node.role")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "it creates a loop by name; add a constant to Loop",
                call ->
                    call.getTarget()
                        .getFullName()
                        .matches(".*\\.create(Background|Scoring)?Loop\\(java.lang.String\\)")))
        .check(PRODUCT);
  }

  /** jqwik draws a new seed for each run of a property that names none. */
  @Test
  void everyPropertyTestIsSeeded() throws IOException {
    Pattern annotation = Pattern.compile("(?m)^ *@Property\\b(\\([^)]*\\))?");
    Path home = Path.of(System.getProperty("labeljoin.home"));
    for (String layer : List.of("platform", "pipeline", "service", "dev")) {
      try (Stream<Path> modules = Files.list(home.resolve(layer))) {
        for (Path tests :
            modules.map(module -> module.resolve("src/test/java")).filter(Files::exists).toList()) {
          try (Stream<Path> files = Files.walk(tests)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              assertThat(
                      annotation.matcher(Files.readString(file)).results().map(MatchResult::group))
                  .as("%s", file)
                  .allMatch(text -> text.contains("seed = "));
            }
          }
        }
      }
    }
  }

  private static String[] toPatterns(String packages) {
    return Stream.of(packages.split(" "))
        .map(name -> "labeljoin." + name + "..")
        .toArray(String[]::new);
  }
}
