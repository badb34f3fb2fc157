package dev.headstart.benchmarks;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the main classes of every module. It is in the module that Maven builds last. */
class ArchitectureTest {
  private static final Path ROOT = Path.of("..");
  private static final String ANY_MODULE = "*";

  /** The modules whose classes each module may use. */
  private static final Map<String, List<String>> DEPENDENCIES_BY_MODULE =
      Map.ofEntries(
          entry("core", List.of()),
          entry("scorer", List.of()),
          entry("replication", List.of("core")),
          entry("autoscaler", List.of("core", "scorer")),
          entry("report", List.of("core")),
          entry("client", List.of("core")),
          entry("kafka-connect", List.of("core", "client")),
          entry("worker", List.of("core", "scorer")),
          entry("lambda", List.of("core")),
          entry("broker", List.of("core", "replication", "autoscaler", "report")),
          entry("workload", List.of("core", "client", "report")),
          entry("simulator", List.of("core", "autoscaler", "report", "workload")),
          entry(
              "cli",
              List.of(
                  "core",
                  "replication",
                  "autoscaler",
                  "report",
                  "client",
                  "worker",
                  "broker",
                  "workload",
                  "simulator")),
          entry("system-tests", List.of(ANY_MODULE)),
          entry("benchmarks", List.of(ANY_MODULE)));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("jmh_generated"))
          .importPaths(
              DEPENDENCIES_BY_MODULE.keySet().stream()
                  .map(module -> ROOT.resolve(module + "/target/classes"))
                  .toList());

  @Test
  void coversEveryModuleOfTheBuild() throws IOException {
    List<String> modules =
        Pattern.compile("<module>(.*)</module>")
            .matcher(Files.readString(ROOT.resolve("pom.xml")))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(DEPENDENCIES_BY_MODULE).containsOnlyKeys(modules);
    assertThat(CLASSES.stream().map(type -> type.getPackageName().split("\\.", -1)[2]).distinct())
        .containsExactlyInAnyOrderElementsOf(
            modules.stream().map(ArchitectureTest::getPackageName).toList());
  }

  @Test
  void modulesUseOnlyTheirListedDependencies() {
    DEPENDENCIES_BY_MODULE.forEach(
        (module, dependencies) -> {
          if (!dependencies.contains(ANY_MODULE)) {
            noClasses()
                .that()
                .resideInAPackage(getPackagePattern(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                    DEPENDENCIES_BY_MODULE.keySet().stream()
                        .filter(other -> !other.equals(module) && !dependencies.contains(other))
                        .map(ArchitectureTest::getPackagePattern)
                        .toArray(String[]::new))
                .check(CLASSES);
          }
        });
  }

  /**
   * A package counts together with its subpackages, as {@code control} with {@code control.state}.
   */
  @Test
  void subsystemsHaveNoCycle() {
    slices().matching("dev.headstart.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void historyDoesNotDependOnTheControlPlane() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker.history..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.headstart.broker.control..")
        .check(CLASSES);
  }

  @Test
  void legacyFormatsUseNoOtherPackageOfTheBroker() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker.legacy..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.headstart.broker..")
                .and(resideOutsideOfPackage("dev.headstart.broker.legacy..")))
        .check(CLASSES);
  }

  @Test
  void shardStateAsksReplayRulesInsteadOfComparingEntryVersions() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker..")
        .should()
        .accessTargetWhere(hasTarget(".*\\.(LogEntry.version|ReplayRules.entryVersion)\\(\\)"))
        .check(CLASSES);
  }

  @Test
  void ingressSelectsShadowModeOnlyOnce() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker.ingress..")
        .and()
        .doNotHaveSimpleName("BatchIntake")
        .should()
        .accessTargetWhere(hasTarget(".*\\.ClusterConfig.shadow\\(\\)"))
        .check(CLASSES);
  }

  @Test
  void onlyLambdaDependsOnTheAwsSdk() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.headstart.lambda")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("software.amazon..")
        .check(CLASSES);
  }

  @Test
  void onlyReplicationDependsOnRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.headstart.replication.ratis")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(CLASSES);
  }

  /** IntervalTimer uses only the phase of the local clock. */
  @Test
  void brokersTakeTheUnixTimeFromTheClusterClock() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker..")
        .and()
        .doNotHaveSimpleName("IntervalTimer")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  @Test
  void noPublicSignatureNamesRatis() {
    assertThat(CLASSES)
        .filteredOn(type -> type.getModifiers().contains(JavaModifier.PUBLIC))
        // ServiceLoader instantiates only public classes.
        .filteredOn(type -> !type.getSimpleName().equals("DisabledMetricRegistries"))
        .flatMap(JavaClass::getMembers)
        .filteredOn(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
        .filteredOn(
            member ->
                member.getAllInvolvedRawTypes().stream()
                    .anyMatch(type -> type.getName().startsWith("org.apache.ratis")))
        .isEmpty();
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("dev.headstart.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void topLevelClassNamesAreUnique() {
    assertThat(
            CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  @Test
  void brokerStartsLoopsOnlyThroughLoopGuard() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.broker..")
        .should()
        .callCodeUnitWhere(
            describe(
                "it creates a thread or a periodic task",
                call ->
                    call.getTarget()
                        .getFullName()
                        .matches(
                            "java.lang.Thread.<init>.*|.*\\.schedule(WithFixedDelay|AtFixedRate)\\(.*")))
        .check(CLASSES);
  }

  @Test
  void onlyFileEraserDestroysReplicaData() {
    noClasses()
        .that(resideInAnyPackage("dev.headstart.replication..", "dev.headstart.broker.."))
        .and()
        .doNotHaveSimpleName("FileEraser")
        // It overwrites only its own probe file.
        .and()
        .doNotHaveSimpleName("BrokerDisk")
        .should()
        .accessTargetWhere(
            hasTarget(
                "java.nio.file.Files.(delete|move|write|newBufferedWriter).*",
                "java.nio.file.Standard(OpenOption.(TRUNCATE|DELETE)|CopyOption.REPLACE).*",
                "java.nio.channels.\\w+.truncate.*",
                "java.io.(File.(delete|renameTo)|File(OutputStream|Writer)).*",
                "java.io.RandomAccessFile.setLength.*",
                ".*.FileTrees.deleteRecursively.*",
                "org.apache.ratis.util.(FileUtils|AtomicFileOutputStream).*"))
        .check(CLASSES);
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(SegmentLog|ReplicaHost)")
        .should()
        .accessTargetWhere(
            hasTarget(".*.FileEraser.forCommittedDecision.*")
                .and(
                    DescribedPredicate.describe(
                        "is not for files that a newer snapshot omits",
                        access ->
                            !access
                                .getOrigin()
                                .getFullName()
                                .contains(".SnapshotStore.deleteExpiredFiles("))))
        .check(CLASSES);
  }

  /** These methods return false, 0 or null if their system call fails. */
  @Test
  void storageUsesNoQueryThatHidesAFailure() {
    noClasses()
        .that(
            resideInAnyPackage(
                "dev.headstart.replication..",
                "dev.headstart.broker..",
                "dev.headstart.core.io..",
                "dev.headstart.worker.agent.."))
        .should()
        .accessTargetWhere(
            hasTarget(
                "java.nio.file.Files.(exists|notExists|isDirectory|isRegularFile|isReadable).*",
                "java.io.File.(exists|isDirectory|isFile|length|list|lastModified|mkdir).*"))
        .check(CLASSES);
  }

  @Test
  void autoscalerHasNoIoThreadsOrClock() {
    noClasses()
        .that()
        .resideInAPackage("dev.headstart.autoscaler..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "dev.headstart.core.net..")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Thread.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  private static String getPackageName(String module) {
    return Map.of("kafka-connect", "connect", "system-tests", "system")
        .getOrDefault(module, module);
  }

  private static String getPackagePattern(String module) {
    return "dev.headstart." + getPackageName(module) + "..";
  }

  private static DescribedPredicate<JavaAccess<?>> hasTarget(String... patterns) {
    String pattern = String.join("|", patterns);
    return describe(
        "the target matches " + pattern,
        access -> access.getTarget().getFullName().matches(pattern));
  }
}
