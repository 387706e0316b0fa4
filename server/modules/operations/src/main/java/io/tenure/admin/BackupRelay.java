package io.tenure.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.RelayRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the questions of {@code ./tenure backup} and {@code ./tenure restore} to the replicas that
 * they name. It sends each once. Choosing replicas and asking again is left to the command, which
 * can then go on through another node if this one dies.
 */
public final class BackupRelay implements Receiver {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** For all questions that have arrived only in part. The largest single row has 16 MiB. */
  public static final int MOST_UPLOADED_BYTES = 48 << 20;

  private static final Answer ASK_AGAIN =
      Answer.newBuilder().setDeclined(Leader.getDefaultInstance()).build();

  private record Open(String node, CompletableFuture<Answer> answer) {}

  private final Context context;
  private final Map<Long, Open> open = new HashMap<>();
  private final SequencedMap<Long, ByteString> uploads = new LinkedHashMap<>();
  private long nextId;

  public BackupRelay(Context context) {
    this.context = context;
    this.nextId = context.firstId();
  }

  /** This node, and its copy of the map. Any thread may call this. */
  public MapOffered map() {
    return MapOffered.newBuilder().setNode(context.self()).setMap(context.layout().map()).build();
  }

  /** Any thread may call this. The answer to any part of a question but its last is empty. */
  public CompletableFuture<Answer> relay(RelayRequest request) {
    var answer = new CompletableFuture<Answer>();
    context.loop().execute(() -> gather(request, answer));
    return answer;
  }

  private void gather(RelayRequest request, CompletableFuture<Answer> answer) {
    ByteString earlier = uploads.remove(request.getUpload());
    earlier = earlier == null ? ByteString.EMPTY : earlier;
    ByteString question = earlier.concat(request.getPart());
    if (earlier.size() != request.getOffset()) {
      answer.complete(ASK_AGAIN);
    } else if (question.size() < request.getTotalBytes()) {
      keep(request.getUpload(), question);
      answer.complete(Answer.getDefaultInstance());
    } else {
      try {
        send(request, Question.parseFrom(question), answer);
      } catch (InvalidProtocolBufferException e) {
        answer.complete(refusal("the question is unreadable"));
      }
    }
  }

  private void keep(long upload, ByteString start) {
    uploads.put(upload, start);
    while (uploads.values().stream().mapToLong(ByteString::size).sum() > MOST_UPLOADED_BYTES) {
      uploads.pollFirstEntry();
    }
    int bytes = start.size();
    context
        .loop()
        .after(
            PATIENCE.toNanos(),
            () -> uploads.computeIfPresent(upload, (_, now) -> now.size() == bytes ? null : now));
  }

  private void send(RelayRequest request, Question question, CompletableFuture<Answer> answer) {
    ClusterMap map = context.layout().map();
    List<String> members = context.layout().group(request.getGroup()).getMembersList();
    Address replica = Address.replica(request.getNode(), request.getGroup());
    if (!isForBackups(question)) {
      answer.complete(refusal("that question has nothing to do with backups"));
    } else if (map.getVersion() > 0 && !map.getCluster().equals(request.getCluster())) {
      answer.complete(refusal("this node belongs to another cluster"));
    } else if (Formats.of(request.getNewestFormat()) < map.getRequiredFormat()) {
      // It would label the backup with its own format, and an older release would then restore it.
      answer.complete(refusal("this command is older than the cluster. Use the cluster's release"));
    } else if (map.getVersion() > 0
        && question.hasImportPage()
        && !Generations.awaitsRestore(map)) {
      answer.complete(refusal("this cluster does not await a restore"));
    } else if (!members.contains(request.getNode())
        || !context.outbox().hasRoomFor(replica, question.getSerializedSize())) {
      answer.complete(ASK_AGAIN);
    } else {
      long id = nextId++;
      open.put(id, new Open(request.getNode(), answer));
      context.loop().after(PATIENCE.toNanos(), () -> finish(id, ASK_AGAIN));
      context.outbox().send(replica, question.toBuilder().setId(id).build());
    }
  }

  private static boolean isForBackups(Question question) {
    return question.hasSnapshot()
        || question.hasReadSnapshot()
        || question.hasReleaseMessages()
        || question.hasImportPage()
        || question.hasRestore()
        || question.hasIdSecret()
        || question.hasConfirmMap();
  }

  private static Answer refusal(String why) {
    return Answer.newBuilder().setRefusal(why).build();
  }

  private void finish(long id, Answer answer) {
    Open asked = open.remove(id);
    if (asked != null) {
      asked.answer().complete(answer);
    }
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Answer answer) {
      finish(answer.getId(), answer);
    }
  }

  @Override
  public void linkLost(String node) {
    for (Map.Entry<Long, Open> asked : Map.copyOf(open).entrySet()) {
      if (asked.getValue().node().equals(node)) {
        finish(asked.getKey(), ASK_AGAIN);
      }
    }
  }
}
