package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Application;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class MigrationSurveyTest {
  @Test
  void aBundleIsSurveyed_theMigrationsOfEachTypeAreFound()
      throws IOException, InterruptedException {
    var application = Application.load(List.of(Projects.build("../typescript/test/zoo")));
    try {
      assertThat(application.migrations())
          .extracting(it -> it.type() + it.version() + (it.isReplacement() ? "-" : ""))
          .contains("memo1", "notes1", "notes2-", "notes3-");
    } finally {
      application.retireScripts();
    }
  }

  /** A survey starts a process, and an import asks for the migrations of each type in turn. */
  @Test
  void theMigrationsAreAskedForAgain_theBundleIsNotSurveyedAgain()
      throws IOException, InterruptedException {
    var application = Application.load(List.of(Projects.build("../typescript/test/ledger")));
    try {
      var first = application.migrations().getFirst();

      assertThat(application.migrations().getFirst()).isSameAs(first);
    } finally {
      application.retireScripts();
    }
  }

  @Test
  void aConstructorParsesItsName_itsMigrationsAreFoundAllTheSame()
      throws IOException, InterruptedException {
    var application = Application.load(List.of(Projects.build("../typescript/test/ledger")));
    try {
      assertThat(application.migrations())
          .extracting(it -> it.type() + it.version())
          .containsExactly("ledger1");
    } finally {
      application.retireScripts();
    }
  }
}
