package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.admin.BackupRelay;
import io.tenure.admin.StallWatch;
import io.tenure.wire.Answer;
import io.tenure.wire.Formats;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.RelayRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The client's side of a node's relay. Each method tries once. It throws {@link IOException} if
 * trying again may help, and the next try then goes to the next node. Any thread may use it.
 */
final class HttpRelay {
  /** Longer than the relay waits for a replica. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Well within the limit on a request's body. */
  private static final int PART_BYTES = 768 << 10;

  /** The rest of what a node keeps is for the parts of questions that have been given up. */
  private static final long MOST_UPLOADING_BYTES = BackupRelay.MOST_UPLOADED_BYTES * 3L / 4;

  private final TransferRoom room = new TransferRoom(MOST_UPLOADING_BYTES, System::nanoTime);
  private final List<URI> urls;
  private final HttpClient client;
  private final Optional<String> token;
  private final AtomicInteger current = new AtomicInteger();

  HttpRelay(List<URI> urls, HttpClient client, Optional<String> token) {
    this.urls = List.copyOf(urls);
    this.client = client;
    this.token = token;
  }

  int addresses() {
    return urls.size();
  }

  MapOffered map() throws IOException, BackupException, InterruptedException {
    return MapOffered.parseFrom(send("map", HttpRequest.newBuilder()));
  }

  Answer ask(String cluster, int group, String node, Question question)
      throws IOException, BackupException, InterruptedException {
    ByteString bytes = question.toByteString();
    RelayRequest.Builder request =
        RelayRequest.newBuilder()
            .setCluster(cluster)
            .setNewestFormat(Formats.NEWEST)
            .setGroup(group)
            .setNode(node)
            .setTotalBytes(bytes.size())
            .setUpload(ThreadLocalRandom.current().nextLong());
    return room.transfer(request, bytes.size(), it -> sendInParts(it, bytes));
  }

  private Answer sendInParts(RelayRequest.Builder request, ByteString bytes)
      throws IOException, BackupException, InterruptedException {
    for (int offset = 0; ; offset += PART_BYTES) {
      int end = Math.min(offset + PART_BYTES, bytes.size());
      request.setOffset(offset).setPart(bytes.substring(offset, end));
      var body = HttpRequest.BodyPublishers.ofByteArray(request.build().toByteArray());
      Answer answer = Answer.parseFrom(send("relay", HttpRequest.newBuilder().POST(body)));
      if (end == bytes.size() || answer.hasDeclined()) {
        return answer;
      }
    }
  }

  private byte[] send(String path, HttpRequest.Builder request)
      throws IOException, BackupException, InterruptedException {
    int used = current.get();
    URI url = urls.get(used);
    token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
    try {
      request.uri(url.resolve("/v1/admin/backup/" + path)).timeout(TIMEOUT);
      HttpResponse<byte[]> response = StallWatch.send(client, request.build());
      int status = response.statusCode();
      if (status == 200) {
        return response.body();
      } else if (status == 429 || status >= 500) {
        throw new IOException(detailOf(response));
      }
      throw new BackupException("%s refuses: %s".formatted(url, detailOf(response)));
    } catch (IllegalArgumentException e) {
      throw new BackupException("%s is not an HTTP address; give --url".formatted(url));
    } catch (IOException e) {
      current.compareAndSet(used, (used + 1) % urls.size());
      String advice = e instanceof SSLHandshakeException ? "; you may need --ca" : "";
      throw new IOException("no node answers at %s (%s)%s".formatted(url, e, advice), e);
    }
  }

  private static String detailOf(HttpResponse<byte[]> response) {
    try {
      return JsonMapper.shared().readTree(response.body()).required("detail").asString();
    } catch (JacksonException e) {
      return "status " + response.statusCode();
    }
  }
}
