package dev.headstart.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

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
          "workload",
          "broker",
          "worker",
          "client",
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
  void onlyReplicationDependsOnRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.headstart.replication.ratis")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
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
}
