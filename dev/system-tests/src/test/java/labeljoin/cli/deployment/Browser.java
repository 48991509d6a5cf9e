package labeljoin.cli.deployment;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.regex.Pattern;
import labeljoin.cli.api.ApiCaller;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium that can reach loopback alone. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--window-size=1360,1000",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // The test cluster's certificate authority is not in the browser's store.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver"))
                .build(),
            options);
  }

  WebElement findElement(String id) {
    return driver.findElement(By.id(id));
  }

  /** Waits until the element's visible text contains {@code regex}, and returns that text. */
  String waitForText(String id, String regex) {
    AtomicReference<String> text = new AtomicReference<>("");
    try {
      ApiCaller.waitUntil(
          "#" + id + " matches " + regex,
          () -> {
            text.set(findElement(id).getText());
            return Pattern.compile(regex).matcher(text.get()).find();
          });
    } catch (AssertionError timeout) {
      throw new AssertionError("#" + id + " shows: " + text.get(), timeout);
    }
    return text.get();
  }

  void submitText(String inputId, String text) {
    ApiCaller.waitUntil("#" + inputId + " is shown", () -> findElement(inputId).isDisplayed());
    findElement(inputId).clear();
    findElement(inputId).sendKeys(text, Keys.ENTER);
  }

  /** Returns the console's errors since the last call, policy violations included. */
  List<String> readErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
