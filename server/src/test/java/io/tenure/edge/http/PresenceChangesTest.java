package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.View;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Viewer;
import org.junit.jupiter.api.Test;

class PresenceChangesTest {
  private final OneNode node = new OneNode();

  @Test
  void peerChangesAndAnotherLeaves_onlyAViewerThatAskedGetsJustThat() {
    Conversation asker = join("?presence").say("{'t':'changes'}");
    Conversation other = join("?presence");
    View first = viewAfter(null, "a=1", "b=2", "c=3");
    View second = viewAfter(first, "a=1", "b=5");

    assertThat(lastFrameOf(asker, first, second))
        .endsWith("{'t':'changes','count':2,'changed':{'b':5},'gone':['c']}");
    assertThat(lastFrameOf(other, first, second))
        .endsWith("{'t':'presence','count':2,'peers':{'a':1,'b':5}}");
  }

  @Test
  void viewerHasSkippedAView_theNextIsWhole() {
    Conversation asker = join("?presence").say("{'t':'changes'}");
    View first = viewAfter(null, "a=1", "b=2");
    View third = viewAfter(viewAfter(first, "a=4", "b=2"), "a=4", "b=5");

    assertThat(lastFrameOf(asker, first, third)).endsWith("'peers':{'a':4,'b':5}}");
  }

  @Test
  void socketIsNoViewer_askingForChangesIsAMistake() {
    assertThat(join("").say("{'t':'changes'}").hear()).contains("open the socket with ?presence");
  }

  private Conversation join(String query) {
    Conversation socket =
        new Conversation(node).send("GET /v1/objects/chat/x" + query, "", UPGRADE);
    assertThat(socket.hear()).contains("'hello'");
    return socket;
  }

  private static String lastFrameOf(Conversation viewer, View... views) {
    String heard = viewer.hear();
    for (View view : views) {
      viewer.wire.channel.pipeline().get(Socket.class).view(view);
      heard = viewer.hear();
    }
    return heard;
  }

  private static View viewAfter(View before, String... peers) {
    PresenceView.Builder view = PresenceView.newBuilder().setViewers(peers.length);
    for (String peer : peers) {
      String[] parts = peer.split("=", 2);
      view.addSample(
          Viewer.newBuilder().setId(parts[0]).setData(ByteString.copyFromUtf8(parts[1])));
    }
    return new View(view.build(), before);
  }
}
