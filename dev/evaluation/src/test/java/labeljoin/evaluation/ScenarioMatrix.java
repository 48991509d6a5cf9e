package labeljoin.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.evaluation.CalendarRun.Day;
import labeljoin.evaluation.CalendarStream.Effect;

/**
 * Plays seeded combinations of calendars, merchants, real changes and feed faults, and prints how
 * far the served fraud rate was from the true one.
 *
 * <p>An argument is a range of seeds, such as {@code 1-50}, which draw their effects; or a seed
 * with its effects, such as {@code 7:HISTORY,SURGE}. With {@code --declare} the operator makes the
 * true declarations. {@code --days} prints every day. Seeds from 3001 on are for reports: tune
 * nothing on them.
 */
final class ScenarioMatrix {
  /** A combination of effects, and the seed of its traffic. */
  record Scenario(long seed, Set<Effect> effects) {
    /** Returns the first day of the last real change. */
    OptionalInt findChangeDay() {
      if (hasAny(Effect.LATER_SURGE, Effect.LATER_DROP)) {
        return OptionalInt.of(CalendarStream.LATER_CHANGE_DAY);
      }
      return hasAny(Effect.SURGE, Effect.DROP)
          ? OptionalInt.of(CalendarStream.CHANGE_DAY)
          : OptionalInt.empty();
    }

    boolean hasFault() {
      return hasAny(Effect.FALSE_DECLINES)
          || CalendarStream.FAULTS.stream().anyMatch(effects::contains);
    }

    boolean hasAny(Effect... candidates) {
      return Arrays.stream(candidates).anyMatch(effects::contains);
    }
  }

  /** The days of one scenario. */
  record Run(Scenario scenario, List<Day> days) {
    /** Leaves out the first days of a cold start and of a real change. */
    List<Day> listJudgedDays() {
      int changeDay = scenario.findChangeDay().orElse(days.size());
      return days.stream()
          .filter(day -> scenario.hasAny(Effect.HISTORY) || day.index() >= UNJUDGED_DAY_COUNT)
          .filter(day -> day.index() < changeDay || day.index() >= changeDay + UNJUDGED_DAY_COUNT)
          .toList();
    }

    /** Returns the days of honest feeds that only the gate took beyond 1.25. */
    long countHarmedDays() {
      return scenario.hasFault()
          ? 0
          : listDaysOffBy(DAY_FACTOR).stream()
              .filter(day -> !isOffBy(day.ungatedOverallRatio(), DAY_FACTOR))
              .count();
    }

    /** Returns the share of the blocked segments' payments that scored below the threshold. */
    double computeMissedShare() {
      return (double) days.stream().mapToInt(Day::missedCount).sum()
          / Math.max(1, days.stream().mapToInt(Day::blockedCount).sum());
    }

    long countUngatedDaysOff() {
      return listJudgedDays().stream()
          .filter(day -> isOffBy(day.ungatedOverallRatio(), DAY_FACTOR))
          .count();
    }

    List<Day> listDaysOffBy(double factor) {
      return listJudgedDays().stream().filter(day -> isOffBy(day.overallRatio(), factor)).toList();
    }

    /** Returns the days from the real change until three in a row are within 1.25. */
    int countDaysToFollow() {
      int changeDay = scenario.findChangeDay().orElseThrow();
      return IntStream.rangeClosed(changeDay, days.size() - 3)
              .filter(
                  first ->
                      days.subList(first, first + 3).stream()
                          .noneMatch(day -> isOffBy(day.overallRatio(), DAY_FACTOR)))
              .findFirst()
              .orElse(days.size())
          - changeDay;
    }

    /**
     * Returns whether a warning named a cause of the scenario on a day that was off by over 1.6.
     */
    boolean namesCause() {
      return listDaysOffBy(RUN_FACTOR).stream()
          .flatMap(day -> Stream.concat(day.warnings().stream(), day.refusals().stream()))
          .anyMatch(this::isCause);
    }

    private boolean isCause(String warning) {
      String faultySource =
          scenario.hasAny(Effect.CUSTOMER_LOSES_HALF, Effect.FALSE_DECLINES)
              ? "customer"
              : "issuer";
      return (scenario.hasFault()
              && warning.startsWith("feed_")
              && warning.contains("source " + faultySource))
          || (scenario.findChangeDay().isPresent() && warning.startsWith("feed_changed"))
          || (!scenario.hasAny(Effect.HISTORY) && warning.startsWith("cold_start"))
          || (scenario.hasAny(Effect.MERCHANT_JOINS, Effect.MERCHANT_LEAVES)
              && warning.contains("merchant " + CalendarStream.LARGE_MERCHANT_ID));
    }
  }

  static final int DAY_COUNT = 56;
  private static final int UNJUDGED_DAY_COUNT = 10;
  private static final double DAY_FACTOR = 1.25;
  private static final double RUN_FACTOR = 1.6;

  private ScenarioMatrix() {}

  public static void main(String[] arguments) {
    List<String> options = List.of(arguments);
    List<Run> runs =
        options.stream()
            .filter(argument -> !argument.startsWith("--"))
            .flatMap(ScenarioMatrix::parseScenarios)
            .toList()
            .stream()
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    scenario -> playScenario(scenario, options.contains("--declare"))))
            .peek(run -> System.out.println(describeRun(run, options.contains("--days"))))
            .toList();
    printGroup("all", runs, _ -> true);
    printGroup(
        "history",
        runs,
        scenario -> scenario.hasAny(Effect.HISTORY) && !scenario.hasAny(Effect.MERCHANT_JOINS));
    printGroup("cold", runs, scenario -> !scenario.hasAny(Effect.HISTORY, Effect.MERCHANT_JOINS));
    printGroup("merchant joins", runs, scenario -> scenario.hasAny(Effect.MERCHANT_JOINS));
    printGroup("one source", runs, scenario -> scenario.hasAny(Effect.ONE_SOURCE));
    printGroup("feed fault", runs, Scenario::hasFault);
  }

  /** Draws honest effects, and at most one feed fault and one real change. */
  static Scenario drawScenario(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    Set<Effect> effects = EnumSet.of(Effect.WEEKLY_CYCLE);
    drawEffect(random, effects, 0.65, Effect.HISTORY);
    drawEffect(
        random, effects, 0.5, Effect.WORKING_DAYS, Effect.WORKING_DAYS, Effect.PARTIAL_WEEKENDS);
    drawEffect(random, effects, 0.35, Effect.WEEKLY_FILE);
    drawEffect(random, effects, 0.3, Effect.HOLIDAY);
    drawEffect(random, effects, 0.15, Effect.PILOT);
    drawEffect(random, effects, 0.35, Effect.MERCHANT_JOINS, Effect.MERCHANT_LEAVES);
    drawEffect(random, effects, 0.3, Effect.RARE_DECLINES);
    drawEffect(random, effects, 0.4, Effect.RANDOM_WALK);
    drawEffect(random, effects, 0.15, Effect.REPEATED_REPORTS);
    if (drawEffect(random, effects, 0.42, CalendarStream.FAULTS.toArray(Effect[]::new))) {
      drawEffect(random, effects, 0.2, Effect.LATER_SURGE, Effect.LATER_DROP);
    } else {
      drawEffect(random, effects, 0.5, Effect.SURGE, Effect.DROP);
    }
    Scenario scenario = new Scenario(seed, effects);
    if (!scenario.hasAny(
        Effect.MERCHANT_JOINS,
        Effect.MERCHANT_LEAVES,
        Effect.REPEATED_REPORTS,
        Effect.CUSTOMER_LOSES_HALF)) {
      drawEffect(random, effects, 0.3, Effect.ONE_SOURCE);
    }
    if (!scenario.hasAny(Effect.RARE_DECLINES)) {
      drawEffect(random, effects, 0.3, Effect.POLICY);
    }
    drawEffect(random, effects, 0.15, Effect.NULL_FEATURE);
    drawEffect(random, effects, 0.2, Effect.COMPROMISED_DEVICES);
    if (scenario.hasAny(Effect.MERCHANT_JOINS)) {
      drawEffect(random, effects, 0.3, Effect.FULL_COVERAGE);
    }
    drawDeclineEffects(random, scenario);
    drawEffect(random, effects, 0.25, Effect.MERCHANT_SALE, Effect.REVERSALS);
    if (!scenario.hasAny(Effect.WEEKLY_FILE, Effect.SHORT_RETENTION)) {
      drawEffect(random, effects, 0.2, Effect.BATCHES, Effect.BACKLOG);
    }
    return scenario;
  }

  /** Draws the effects in which declines hide labels. */
  private static void drawDeclineEffects(SplittableRandom random, Scenario scenario) {
    Set<Effect> effects = scenario.effects();
    if (scenario.hasAny(Effect.POLICY)) {
      drawEffect(
          random,
          effects,
          0.8,
          Effect.VENDOR_SCORE,
          Effect.EXPLORE_LIMIT,
          Effect.COMPROMISED_MERCHANTS,
          Effect.POLICY_CLEARED);
    } else if (!scenario.hasAny(Effect.RARE_DECLINES)) {
      drawEffect(
          random,
          effects,
          0.2,
          Effect.EARLY_ATTACK,
          scenario.hasFault() ? Effect.EARLY_ATTACK : Effect.FALSE_DECLINES);
    }
    if (scenario.hasAny(Effect.POLICY, Effect.RARE_DECLINES)) {
      drawEffect(random, effects, 0.5, Effect.CONFIRMED_DECLINES, Effect.REPORTED_DECLINES);
    }
    // A longer delay than 6 days would miss the longest window.
    if (scenario.hasAny(Effect.EXPLORE_LIMIT, Effect.EARLY_ATTACK)
        && !scenario.hasAny(
            Effect.WORKING_DAYS, Effect.PARTIAL_WEEKENDS, Effect.WEEKLY_FILE, Effect.HOLIDAY)) {
      effects.add(Effect.SHORT_RETENTION);
    }
  }

  /** Plays one round a day. */
  static Run playScenario(Scenario scenario, boolean declares) {
    return new Run(
        scenario,
        CalendarRun.playDays(scenario.effects(), scenario.seed(), DAY_COUNT, DAY_COUNT, declares));
  }

  private static boolean drawEffect(
      SplittableRandom random, Set<Effect> effects, double probability, Effect... choices) {
    return random.nextDouble() < probability
        && effects.add(choices[random.nextInt(choices.length)]);
  }

  private static Stream<Scenario> parseScenarios(String argument) {
    String[] parts = argument.split("[-:]", -1);
    long seed = Long.parseLong(parts[0]);
    return argument.contains(":")
        ? Stream.of(new Scenario(seed, CalendarRun.parseEffects(parts[1])))
        : LongStream.rangeClosed(seed, Long.parseLong(parts[parts.length - 1]))
            .mapToObj(ScenarioMatrix::drawScenario);
  }

  private static boolean isOffBy(double ratio, double factor) {
    return Math.max(ratio, 1 / ratio) > factor;
  }

  private static String describeRun(Run run, boolean printsDays) {
    var ratios = run.listJudgedDays().stream().mapToDouble(Day::overallRatio).summaryStatistics();
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%d %s: %.2f to %.2f, %d days off (ungated %d, harmed %d), %.0f%% missed, %d refused, %d with feed_changed%s%s",
            run.scenario().seed(),
            run.scenario().effects(),
            ratios.getMin(),
            ratios.getMax(),
            run.listDaysOffBy(DAY_FACTOR).size(),
            run.countUngatedDaysOff(),
            run.countHarmedDays(),
            100 * run.computeMissedShare(),
            run.listJudgedDays().stream().filter(day -> !day.refusals().isEmpty()).count(),
            run.days().stream()
                .filter(
                    day ->
                        day.warnings().stream()
                            .anyMatch(warning -> warning.startsWith("feed_changed")))
                .count(),
            run.scenario().findChangeDay().isPresent()
                ? ", followed in " + run.countDaysToFollow()
                : "",
            run.listDaysOffBy(RUN_FACTOR).isEmpty() || run.namesCause()
                ? ""
                : ", cause not named"));
    for (Day day : printsDays ? run.days() : List.<Day>of()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  day %d: all %.2f, approved %.2f, ungated %.2f, nowcast %.2f, missed %d of %d %s %s",
              day.index(),
              day.overallRatio(),
              day.ratio(),
              day.ungatedOverallRatio(),
              day.interval().estimate(),
              day.missedCount(),
              day.blockedCount(),
              day.refusals(),
              day.warnings()));
    }
    return String.join("\n", lines);
  }

  private static void printGroup(String name, List<Run> allRuns, Predicate<Scenario> isIncluded) {
    List<Run> runs = allRuns.stream().filter(run -> isIncluded.test(run.scenario())).toList();
    List<Run> skewedRuns =
        runs.stream().filter(run -> !run.listDaysOffBy(RUN_FACTOR).isEmpty()).toList();
    List<Day> days = runs.stream().flatMap(run -> run.listJudgedDays().stream()).toList();
    double dayPercent = 100.0 / Math.max(1, days.size());
    System.out.printf(
        Locale.ROOT,
        "%s: %d runs, %.1f%% of days off by over 1.25 (ungated %.1f%%), %d harmed days, %.1f%% refused, mean error %.3f, %d runs off by over 1.6 (%d name their cause), interval right on %.0f%% of days, days to follow: %s%n",
        name,
        runs.size(),
        dayPercent * runs.stream().mapToInt(run -> run.listDaysOffBy(DAY_FACTOR).size()).sum(),
        dayPercent * runs.stream().mapToLong(Run::countUngatedDaysOff).sum(),
        runs.stream().mapToLong(Run::countHarmedDays).sum(),
        dayPercent * days.stream().filter(day -> !day.refusals().isEmpty()).count(),
        days.stream()
            .mapToDouble(day -> Math.abs(Math.log(day.overallRatio())))
            .average()
            .orElse(0),
        skewedRuns.size(),
        skewedRuns.stream().filter(Run::namesCause).count(),
        dayPercent
            * days.stream()
                .filter(day -> day.interval().low() <= 1 && day.interval().high() >= 1)
                .count(),
        runs.stream()
            .filter(run -> run.scenario().findChangeDay().isPresent())
            .map(Run::countDaysToFollow)
            .sorted()
            .map(String::valueOf)
            .collect(Collectors.joining(" ")));
  }
}
