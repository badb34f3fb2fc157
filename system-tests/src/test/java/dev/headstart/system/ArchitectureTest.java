package dev.headstart.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "cli",
          "simulator",
          "broker",
          "workload",
          "lambda",
          "worker",
          "client",
          "report",
          "autoscaler",
          "scorer",
          "replication",
          "core");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.headstart");

  @Test
  void dependenciesPointDownTheModuleList() {
    for (int index = 1; index < MODULES.size(); index++) {
      String[] higherModules =
          MODULES.subList(0, index).stream()
              .map(module -> "dev.headstart." + module + "..")
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage("dev.headstart." + MODULES.get(index) + "..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherModules)
          .check(CLASSES);
    }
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

  private static DescribedPredicate<JavaAccess<?>> hasTarget(String... patterns) {
    String pattern = String.join("|", patterns);
    return describe(
        "the target matches " + pattern,
        access -> access.getTarget().getFullName().matches(pattern));
  }
}
