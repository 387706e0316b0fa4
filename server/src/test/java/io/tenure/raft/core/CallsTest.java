package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.tenure.wire.RaftMessage.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallsTest {
  private static final List<Entry> ENTRIES =
      List.of(
          new Entry(8, 2, Entry.Kind.COMMAND, ByteString.copyFromUtf8("x".repeat(300))),
          Entry.naming(new Voters(Circle.idsOf("a", "d#2"), Circle.idsOf("a", "b")), 9, 3),
          new Entry(10, 3, Entry.Kind.COMMAND, ByteString.EMPTY));

  private final Call.Builder append =
      Call.newBuilder()
          .setKind(Call.Kind.APPEND)
          .setTerm(3)
          .setPrevious(new Position(2, 7).toLogEnd())
          .setBody(Calls.bodyOf(ENTRIES));

  @Test
  void anAppend_hasTheEntriesThatWereSent() {
    assertThat(Calls.check(sealed(append)).entries()).isEqualTo(ENTRIES);
  }

  @Test
  void aFieldOrAByteIsChangedOnTheWay_theCallIsRefused() {
    Call sent = sealed(append);
    assertRefused(sent.toBuilder().setTerm(4).build(), "checksum");
    assertRefused(sent.toBuilder().setCommittedIndex(9).build(), "checksum");
    assertRefused(sent.toBuilder().setBody(sent.getBody().substring(1)).build(), "checksum");
  }

  @Test
  void noLeaderCouldHaveSentIt_itIsRefusedDespiteItsChecksum() {
    assertRefused(sealed(append.clone().setTerm(2)), "impossible term");
    assertRefused(sealed(append.clone().setTerm(Long.MAX_VALUE)), "impossible term");
    assertRefused(sealed(append.clone().setBody(append.getBody().substring(0, 20))), "ends within");
    assertRefused(
        sealed(append.clone().setKind(Call.Kind.INSTALL_CHECKPOINT).clearBody()), "voters");
  }

  @Test
  void anyOneByteOfTheBodyIsWrong_itIsRefusedOrReadAsItStands() {
    byte[] body = append.getBody().toByteArray();
    for (int at = 0; at < body.length; at++) {
      byte[] changed = body.clone();
      changed[at] = (byte) ~changed[at];
      CallsFuzzer.fuzzerTestOneInput(changed);
    }
  }

  private static Call sealed(Call.Builder call) {
    return call.setChecksum(Calls.checksumOf(call)).build();
  }

  private static void assertRefused(Call call, String why) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Calls.check(call))
        .withMessageContaining(why);
  }
}
