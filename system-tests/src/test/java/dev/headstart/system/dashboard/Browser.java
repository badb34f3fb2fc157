package dev.headstart.system.dashboard;

import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from PATH. Both executables are named, so Selenium downloads nothing. */
record Browser(ChromeDriver driver) implements AutoCloseable {
  static Browser start() {
    ExternalPrograms.requireInstalled("chromium", "chromedriver");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium").orElseThrow())
            .addArguments(
                "--headless",
                "--window-size=1440,1200",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root with its sandbox.
    }
    options.setAcceptInsecureCerts(true); // Each test cluster has its own certificate authority.
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "WARNING"));
    return new Browser(
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver").orElseThrow())
                .build(),
            options));
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Waits until the visible text of the element contains {@code expectedText}. */
  void waitForText(String selector, String expectedText) throws Exception {
    TestCluster.waitUntil(
        selector + " shows '" + expectedText + "'",
        () -> readText(selector).contains(expectedText));
  }

  /** Returns the console's warnings and errors since the previous call. */
  List<String> readConsole() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static Optional<File> findExecutable(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv().getOrDefault("PATH", ""))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst();
  }

  /** Retries if the page replaces the element between its lookup and the read. */
  String readText(String selector) {
    while (true) {
      try {
        return findElement(selector).getText();
      } catch (StaleElementReferenceException e) {
        // The next lookup finds its replacement.
      }
    }
  }
}
