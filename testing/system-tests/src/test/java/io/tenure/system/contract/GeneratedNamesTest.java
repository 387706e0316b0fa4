package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.RefusedException;
import io.tenure.client.TenureClient;
import io.tenure.testkit.Name;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GeneratedNamesTest extends OnSharedCluster {
  @AutoClose private final TenureClient client = TenureClient.of(edge.url().toString());

  @Test
  void nameIsGeneratedForARegion_itsObjectLivesThereWhoeverWritesFirst() {
    var counter = new Name("counter", "team-7" + client.newName("c"));

    otherEdge.send(add(counter, 2)).value();

    assertThat(totalOf(counter, edge)).isEqualTo(2);
    assertThat(edge.get(counter.adminPath()).json().get("home").asString()).isEqualTo("c");
  }

  @Test
  void generatedNameIsOnlyRead_nothingIsStored() {
    var counter = new Name("counter", client.newName());

    assertThat(totalOf(counter, otherEdge)).isZero();

    assertThat(edge.get(counter.adminPath()).json().get("epoch").asLong()).isZero();
  }

  @Test
  void regionIsUnknown_noNameIsGenerated() {
    assertThatThrownBy(() -> client.newName("nowhere"))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.code()).isEqualTo("bad_request"));
  }
}
