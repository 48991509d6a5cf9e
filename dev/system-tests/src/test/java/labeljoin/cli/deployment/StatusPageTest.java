package labeljoin.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import labeljoin.cli.api.ApiCaller;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.JavascriptException;
import org.openqa.selenium.Keys;

/** The status page and the model page in a real browser, on a cluster that is training. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageTest {
  private Browser browser;
  private TrainingCluster cluster;
  private String url;

  @BeforeAll
  void startCluster() throws Exception {
    browser = new Browser();
    cluster = new TrainingCluster("");
    url = cluster.nodes.getNode("n1").httpUrl();
    cluster.waitForVersions(2);
  }

  @AfterAll
  void stopCluster() throws Exception {
    try (Browser _ = browser;
        TrainingCluster _ = cluster) {
      // Either is null if the setup did not get that far.
    }
  }

  @BeforeEach
  void openPage() {
    browser.readErrors();
    browser.driver.get(url);
  }

  @Test
  void showsTheStateOfTheCluster() {
    browser.waitForText("health", "Healthy");
    browser.waitForText("stages", "(?s)scoring running.*join running.*training running");
    browser.waitForText("rate", "^[1-9][\\d,]*\\s+scores per second");
    browser.waitForText("rate-note", "3 of 3 scorers");
    browser.waitForText("latency", "[\\d.]+ ms\\s+p50\\s+[\\d.,]+ ms\\s+p99");
    browser.waitForText("fraud", "[\\d.]+%\\s+predicted\\s+[\\d.]+%\\s+observed");
    browser.waitForText("windows", "10m 2026-01-\\S+ \\S+ [\\d.]+ h\\s+[\\d.]+%");
    browser.waitForText("sources", "issuer 2026-01-.*\\s+0: .*\\s+1: [34](\\.\\d)? h");
    browser.waitForText("zones", "(?s)Zone a\\s+n1.*Zone b\\s+n2.*Zone c\\s+n3");
    int version = cluster.waitForVersions(1);
    String hash =
        cluster
            .api
            .get("/v1/models?after_version=" + (version - 1))
            .at("/models/0/sha256")
            .asText();
    browser.waitForText("models", "v" + version + " .* " + hash.substring(0, 12));
    assertThat(browser.readErrors()).isEmpty();
  }

  @Test
  void showsARequestAsTextWithExactNumbers() {
    String requestId = "<b>a/b?c#d %41 é</b>";
    String note = "<img src=x onerror=\"document.title='changed'\"> \\\"1.50";
    Instant time = cluster.readClock();
    cluster.api.score(
        requestId, time, Map.of("account", Long.MAX_VALUE, "amount", 0.1, "note", note));
    cluster.api.sendLabels(
        "issuer", List.of(ApiCaller.createLabel(requestId, time.plusSeconds(1200), "fraud", 0)));
    ApiCaller.waitUntil(
        "both windows have closed",
        () ->
            Instant.parse(cluster.api.flush().at("/windows/30m/frontier").asText()).isAfter(time));

    browser.submitText("request-id", requestId);

    assertThat(browser.waitForText("search-result", "Examples"))
        .containsPattern("account\\s+9223372036854775807\n")
        .containsPattern("amount\\s+0\\.1\n")
        .contains(note)
        .containsPattern("issuer 0 fraud 0")
        .containsPattern("10m 0 none 1")
        .containsPattern("30m 1 issuer 1");
    browser.waitForText("explanation", "v\\d+ starts from log-odds of -?[\\d.]+\\. With these");
    assertThat(browser.findElement("searched-id").getText()).isEqualTo(requestId);
    assertThat(browser.findElement("search-card").findElements(By.cssSelector("img, b"))).isEmpty();
    assertThat(browser.readErrors()).isEmpty();
    Assertions.assertThrows(
        JavascriptException.class,
        () -> browser.driver.executeScript("document.body.innerHTML = '<b>x</b>'"));

    browser.submitText("request-id", "unknown");
    browser.waitForText("search-result", "No record, label or example");

    browser.findElement("search-close").sendKeys(Keys.ENTER);
    assertThat(browser.driver.switchTo().activeElement())
        .isEqualTo(browser.findElement("request-id"));
  }

  @Test
  void modelPageComparesAVersionAndShowsSegmentsAsText() {
    String note = "<img src=x onerror=\"document.title='changed'\">";
    cluster.api.score("segment", cluster.readClock(), Map.of("amount", 1, "note", note));
    cluster.api.flush();
    ApiCaller.waitUntil(
        "enough frauds are mature for a comparison",
        () ->
            cluster
                .api
                .get("/v1/quality?model=served&model=0")
                .at("/models/1/log_loss_gain")
                .isObject());
    browser.driver.get(browser.driver.findElement(By.linkText("Model")).getDomProperty("href"));
    browser.waitForText("summary", "(?s)fraud rate, [\\d.]+% to [\\d.]+%.*served [\\d.]+ ");

    browser.findElement("by").sendKeys("note");
    browser.submitText("compare", "0");

    browser.waitForText("summary", "(?s)0 against served.*Average precision: .*Log loss: ");
    browser.waitForText("thresholds", "(?s)Fraud amount stopped.*10% served .*10% 0 ");
    browser.waitForText("segments", Pattern.quote(note));
    browser.waitForText("drift", "amount [\\d.]+% ");
    for (String chart : List.of("precision", "recall", "calibration")) {
      assertThat(
              browser
                  .findElement(chart + "-chart")
                  .findElements(By.cssSelector("g.secondary circle")))
          .isNotEmpty();
    }
    assertThat(browser.findElement("dashboard").findElements(By.tagName("img"))).isEmpty();
    assertThat(browser.driver.getCurrentUrl()).endsWith("/model?compare=0&by=note&amount=amount");
    assertThat(browser.readErrors()).noneMatch(error -> !error.contains("503"));

    browser.submitText("compare", "<b>unknown</b>");
    browser.waitForText("summary", "could not be loaded: .*<b>unknown</b>");
    browser.driver.get(url + "/model?to=2025-06-01T00:00");
    browser.waitForText("summary", "The period has no payment");

    updateWithChangedReply(
        "v1/status",
        """
        {fraud_rate_nowcast: {estimate: 0.02, low: 0.01, high: 0.04, prior_share: 0.5},
         training_warnings: [], training_suggestions: ['calendar_undeclared: <b>issuer</b>']}
        """);
    browser.waitForText("nowcast", "(?s)2%.*1% to 4%.*50%");
    browser.waitForText("suggestions", "Suggested declaration: calendar_undeclared: <b>issuer</b>");
  }

  @Test
  void modelPageSaysThatItsStatusIsStale() {
    openModelPage("");

    updateWithChangedReply("v1/status", "{stale: true, training_warnings: ['changed reply']}");
    browser.waitForText("suggestions", "changed reply");

    assertThat(browser.findElement("banner").getText()).isNotEmpty();
  }

  @Test
  void modelPageFlagsAFeatureThatHasBeenMissingForWeeks() {
    openModelPage("");

    updateWithChangedReply(
        "v1/feature-statistics",
        "{payment_count: 1000, features: {unsent: {missing_share: 1, drift: 0}}}");

    assertThat(browser.waitForText("drift", "unsent")).doesNotContain("stable");
  }

  @Test
  void doesNotAttributeAMissingFeatureToTheLabels() {
    String change = "status.training_warnings = ['feature_missing: amount is missing'];";

    assertThat(renderChangedStatus(change, "#health")).doesNotContain("Check the labels");
  }

  @Test
  void modelPageDoesNotAttributeAnInvalidDateToTheScorer() {
    openModelPage("?from=20266-01-01T00:00");

    assertThat(browser.findElement("banner").getText()).doesNotContain("does not answer");
    browser.waitForText("summary", "\"from\" must be a time .* 20266-01-01T00:00");
  }

  @Test
  void modelPageAcceptsALinkWithAUtcTime() {
    openModelPage("?from=2026-01-01T00:00:00Z");

    assertThat(browser.findElement("from").getDomProperty("value")).startsWith("2026-01-01T00:00");
  }

  @Test
  void modelPageSaysThatItsScorerHasStoppedAnswering() {
    openModelPage("");

    browser.driver.executeScript(
        "window.fetch = () => Promise.reject(new DOMException('signal timed out', 'TimeoutError'))");

    browser.waitForText("banner", "does not answer .* the figures are old");
  }

  @Test
  void modelPageAcceptsAVersionAsTheStatusPageWritesIt() {
    openModelPage("?compare=v0");

    assertThat(browser.waitForText("summary", "payments|could not be loaded")).contains("payments");
  }

  @Test
  void modelPageListsANewCandidateAfterAnUpdate() {
    openModelPage("");

    updateWithChangedReply("v1/candidates", "{candidates: [{name: 'staged'}]}");

    ApiCaller.waitUntil(
        "the candidate is listed",
        () -> !browser.driver.findElements(By.cssSelector("option[value=staged]")).isEmpty());
  }

  @Test
  void modelPageOrdersTheRangesOfANumber() {
    openModelPage("");

    updateWithChangedReply(
        "v1/quality",
        """
        {segments: ['[10.0, inf)', null, '[-1.5, 2.0)', '[2.0, 10.0)'].map(value =>
          ({value, models: [{model: 'served', thresholds: Array(7).fill({})}]}))}
        """);

    assertThat(browser.waitForText("segments", "inf"))
        .containsSubsequence("[-1.5, 2.0)", "[2.0, 10.0)", "[10.0, inf)", "missing");
  }

  private void openModelPage(String query) {
    browser.driver.get(url + "/model" + query);
    browser.waitForText("nowcast", "nowcast");
  }

  /**
   * Submits the model page's form, and merges {@code changeJson} into the reply to {@code path}.
   */
  private void updateWithChangedReply(String path, String changeJson) {
    browser.driver.executeScript(
        """
        const fetchOriginal = window.fetch;
        window.fetch = async (url, options) => {
          const reply = await fetchOriginal(url, options);
          return String(url).includes('%s') ? Response.json({...await reply.json(), ...%s}) : reply;
        };
        """
            .formatted(path, changeJson));
    browser.submitText("compare", "");
  }

  @Test
  void bothPagesFitAPhone() {
    cluster.api.score("phone", cluster.readClock(), Map.of("amount", 1, "note", "n".repeat(200)));
    cluster.api.flush();
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      browser.waitForText("models", "v\\d+");
      browser.submitText("request-id", "phone");
      browser.waitForText("search-result", "starts from log-odds");
      assertThat(listClippedTexts()).isEmpty();

      browser.driver.get(url + "/model?compare=0&by=note&amount=amount");
      browser.waitForText("segments", "missing");
      browser.waitForText("drift", "amount");
      assertThat(listClippedTexts()).isEmpty();
    } finally {
      browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  private List<?> listClippedTexts() {
    return (List<?>)
        browser.driver.executeScript(
            """
            return [...document.querySelectorAll('header *, main *')]
              .filter(element => element.getBoundingClientRect().right > innerWidth)
              .map(element => element.textContent);
            """);
  }

  @Test
  void trainingPanelAgreesWithAStoppedStage() {
    String change = "status.stages.training = {state: 'stopped', detail: 'No trainer is active.'};";
    assertThat(renderChangedStatus(change, "#wait-reasons li"))
        .containsExactly("Training is stopped. No trainer is active.");
  }

  @Test
  void showsAPinDuringAPauseAndADownNodeWithoutAController() {
    String change =
        """
        Object.assign(status, {training_paused: true, pinned_version: 1, stale: true,
          nodes: ['up', 'down'].map(state => ({id: 'n-' + state, zone: 'a', roles: [], state}))});
        """;
    assertThat(renderChangedStatus(change, "#progress small")).contains("serving model, pinned");
    assertThat(renderChangedStatus(change, "#zones .bad")).containsExactly("n-down down");
  }

  @Test
  void aChartDrawsNoLineAcrossATimeWithoutData() {
    String script =
        """
        return (async () => {
          const {Chart} = await import(new URL('chart.js', document.querySelector('script').src));
          const chart = new Chart(String);
          return [0, 2000, 60000].map(time => {
            performance.now = () => time;
            return chart.addSample(1).querySelector('path').getAttribute('d').replace(/[^ML]/g, '');
          }).at(-1);
        })()
        """;
    assertThat(browser.driver.executeScript(script)).isEqualTo("MLM");
  }

  @Test
  void namesWhatTrainingWaitsFor() {
    cluster.api.post("/v1/admin/training/pause", Map.of());
    browser.waitForText("health", "Training paused");
    browser.waitForText("wait-reasons", "(?i)paused");
    cluster.api.post("/v1/admin/training/resume", Map.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Source issuer partition 0 holds back window 30m",
        "the watermarks of source issuer are held",
        "the bucket does not answer"
      })
  void warnsOfAnyWaitReason(String reason) {
    assertThat(renderChangedStatus("status.wait_reasons = ['" + reason + "'];", "#health.warning"))
        .containsExactly("Partly blocked");
  }

  @Test
  void marksAMajorityOfLaggingPartitions() {
    assertThat(renderChangedStatus("setLags(8, 5, 0);", "#sources .warning"))
        .map(text -> text.charAt(0))
        .containsExactly('0', '1');
  }

  @Test
  void marksTheAddedPartitionThatHoldsBackASharedWatermark() {
    String change =
        """
        setLags(8, 8);
        status.sources.issuer.own_watermarks = [status.now, status.sources.issuer.watermarks[1]];
        status.source_states.issuer.blocking_partitions = [1];
        """;
    assertThat(renderChangedStatus(change, "#sources .warning"))
        .map(text -> text.charAt(0))
        .containsExactly('1');
    assertThat(renderChangedStatus(change, "#sources .primary"))
        .anyMatch(text -> text.matches("0: 0.*"));
  }

  @Test
  void showsTheOriginOfAPinnedImport() {
    String change =
        """
        const {models} = await (await fetch('v1/models?limit=1')).json();
        page.renderModels([{...models[0], notes: {pin_of: '1', imported_from: 'lightgbm'}}]);
        """;
    assertThat(renderChangedStatus(change, "#models .badge"))
        .containsExactly("pin of v1, imported from lightgbm");
  }

  @Test
  void saysThatAliasesCannotBeSearched() {
    browser.submitText("request-id", "charge-1");
    browser.waitForText("search-result", "Aliases cannot be searched");
  }

  @Test
  void namesTheJoinWhenASearchTimesOut() {
    browser.waitForText("zones", "n1");
    browser.driver.executeScript(
        "window.fetch = () => Promise.reject(new DOMException('signal timed out', 'TimeoutError'))");
    browser.submitText("request-id", "p1");
    browser.waitForText("search-result", "the join is down");
  }

  /**
   * Renders a healthy status after the script {@code change}, and returns the text of each element
   * that matches {@code selector}.
   */
  private List<String> renderChangedStatus(String change, String selector) {
    String script =
        """
        return (async () => {
          const page = await import(new URL('status.js', document.querySelector('script').src));
          const status = await (await fetch('v1/status?allow_stale=true')).json();
          Object.assign(status, {
            stale: false, nodes: [], under_replicated_count: 0, training_paused: false,
            refusal_reason: null, training_warnings: [], wait_reasons: []});
          Object.values(status.stages).forEach(stage => stage.state = 'running');
          const setLags = (...hours) => status.sources = {issuer: {watermarks:
            hours.map(lag => new Date(Date.parse(status.now) - lag * 3600000).toISOString())}};
          %s
          page.renderStatus(status);
          return [...document.querySelectorAll('%s')].map(element => element.textContent);
        })()
        """
            .formatted(change, selector);
    return ((List<?>) browser.driver.executeScript(script)).stream().map(String::valueOf).toList();
  }

  @Test
  void pageOfAnotherOriginCanLinkButNotWrite() throws IOException {
    HttpServer otherSite =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    otherSite.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("Content-Type", "text/html");
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(
                    ("<a id=link href='" + url + "/'>status</a>").getBytes(StandardCharsets.UTF_8));
          }
        });
    otherSite.start();
    try {
      postScoreFromPage("same-origin");
      browser.driver.get("http://127.0.0.1:" + otherSite.getAddress().getPort());
      postScoreFromPage("cross-origin");
      browser.findElement("link").click();
    } finally {
      otherSite.stop(0);
    }

    browser.waitForText("zones", "n1");
    cluster.api.flush();
    assertThat(cluster.api.send("/v1/predictions/same-origin", null).statusCode()).isEqualTo(200);
    assertThat(cluster.api.send("/v1/predictions/cross-origin", null).statusCode()).isEqualTo(404);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void staysUsefulWithoutAController() throws InterruptedException {
    cluster.stopTraffic();
    browser.waitForText("health", "Training is waiting");
    browser.waitForText("stages", "(?s)scoring running.*join running.*training waiting");
    cluster.nodes.kill("n3");
    browser.waitForText("zones", "n3 down");
    browser.waitForText("health", "1 of 3 nodes down");

    cluster.nodes.kill("n2");
    browser.driver.navigate().refresh();
    browser.waitForText("health", "Scoring is down");
    browser.waitForText("banner", "The controller does not answer");
    browser.waitForText("stages", "(?s)scoring stopped.*n2, n3.*join stopped.*training stopped");
    browser.waitForText("windows", "10m 2026-01-");
    browser.waitForText("progress", "v[1-9]\\d*\\s+serving model");
    browser.waitForText("rate-note", "1 of 3 scorers");

    cluster.nodes.kill("n1");
    browser.waitForText("health", "Unreachable");
    browser.waitForText("windows", "10m 2026-01-");
  }

  /** Sends a request that needs no CORS preflight, and waits for its reply. */
  private void postScoreFromPage(String requestId) {
    browser.driver.executeScript(
        "return fetch(arguments[0], {method: 'POST', mode: 'no-cors', body: JSON.stringify(arguments[1])}).then(() => true)",
        url + "/v1/score",
        Map.of(
            "request_id",
            requestId,
            "event_time",
            cluster.readClock().toString(),
            "merchant_id",
            "m",
            "features",
            Map.of()));
  }
}
