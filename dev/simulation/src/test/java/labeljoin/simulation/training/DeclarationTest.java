package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.trainer.ModelAdmin;
import org.junit.jupiter.api.Test;

class DeclarationTest {
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;
  private static final int FIRST_DAY = (int) LocalDate.of(2026, 1, 1).toEpochDay();

  /** A day lasts 4 s. */
  private final TrainingFixture fixture =
      new TrainingFixture(1, 3, SteadyTraffic.CONFIG_YAML.replace("speed: 3600", "speed: 21600"));

  @Test
  void statementsSurviveAFailoverAndTheirVersionsAreReproducible() {
    fixture.simulator.runForMillis(45_000);
    ReportCalendar calendar =
        new ReportCalendar(List.of(DayOfWeek.values()), List.of(FIRST_DAY + 3));
    Coverage coverage = new Coverage(false, List.of("large"));
    fixture.runAdminCommand(admin -> admin.declareCalendar("customer", calendar));
    fixture.runAdminCommand(admin -> admin.declareCoverage("customer", coverage));
    fixture.runAdminCommand(
        admin ->
            admin.resolveChange(
                new Resolution(Resolution.Cause.FAULT, "customer", FIRST_DAY + 10)));
    waitForFault(true);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    int declaredVersion = fixture.getProgress().modelVersion();

    String trainerId = fixture.getProgress().trainerNodeId();
    fixture.simulator.getMachine(trainerId).kill();
    fixture.waitForVersions(3, TIMEOUT_MILLIS);

    waitForFault(true);
    assertThat(fixture.getProgress().interval().low()).isPositive();
    assertThat(fixture.runAdminCommand(ModelAdmin::readDeclarations))
        .isEqualTo(
            Declarations.NONE
                .withCalendar("customer", calendar)
                .withCoverage("customer", coverage));
    fixture.runAdminCommand(admin -> admin.declareCalendar("customer", null));
    fixture.runAdminCommand(
        admin -> admin.resolveChange(new Resolution(Resolution.Cause.REAL, "customer", null)));
    waitForFault(false);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.assertReproducible(declaredVersion);
    fixture.assertReproducible(fixture.getProgress().modelVersion());
  }

  private void waitForFault(boolean declared) {
    fixture.waitForProgress(
        "the fault is declared: " + declared,
        progress ->
            progress.warnings().stream().anyMatch(warning -> warning.contains("declared faulty"))
                == declared,
        TIMEOUT_MILLIS);
  }
}
