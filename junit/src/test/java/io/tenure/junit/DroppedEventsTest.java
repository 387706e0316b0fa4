package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DroppedEventsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Forum extends DurableObject {
    public long post(String text) {
      return emit(text);
    }

    public void retract() {
      emit("retracted");
      dropEvents();
    }

    public long moderate() {
      object(Forum.class, "main").call(Forum::post, "secret");
      object(Forum.class, "main").call(Forum::retract);
      return object(Forum.class, "main").call(Forum::post, "sorry");
    }
  }

  @Test
  void earlierCallOfTheTransactionHasEmitted_itsEventGoesToo_andKeepsItsNumber() {
    TestObject<Forum> forum = tenure.object(Forum.class, "main");
    forum.call(Forum::post, "hello");

    assertThat(tenure.object(Forum.class, "moderator").call(Forum::moderate)).isEqualTo(4);
    assertThat(forum.call(Forum::post, "next")).isEqualTo(5);
    forum.crashOwner();

    assertThat(forum.call(Forum::post, "last")).isEqualTo(6);
    assertThat(forum.events(String.class))
        .containsExactly("hello", "retracted", "sorry", "next", "last");
  }
}
