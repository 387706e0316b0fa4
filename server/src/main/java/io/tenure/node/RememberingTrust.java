package io.tenure.node;

import com.google.protobuf.ByteString;
import io.tenure.code.DeployTrust;
import io.tenure.code.Deployments;
import io.tenure.wire.Deployment;
import io.tenure.wire.SignedDeployment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a restarted host go on with the deployment that it last accepted, although the key that
 * signed one of its bundles has been removed since. The deployment itself must still bear the
 * signature of a present key, so the file alone lets no code in.
 */
final class RememberingTrust implements DeployTrust {
  private static final Logger log = LoggerFactory.getLogger(RememberingTrust.class);

  private final DeployTrust keys;
  private final Path file;
  private final Executor background;
  private volatile Optional<ByteString> accepted;

  RememberingTrust(DeployTrust keys, Path file, Executor background) {
    this.keys = keys;
    this.file = file;
    this.background = background;
    this.accepted = CheckedFiles.read(file);
  }

  @Override
  public void check(ByteString text, ByteString signature) {
    keys.check(text, signature);
  }

  @Override
  public Deployment open(SignedDeployment signed) {
    Optional<ByteString> offered = Optional.of(signed.toByteString());
    if (offered.equals(accepted)) {
      keys.verify(signed);
      return Deployments.open(signed);
    }
    Deployment deployment = keys.open(signed);
    accepted = offered;
    background.execute(this::save);
    return deployment;
  }

  private synchronized void save() {
    try {
      CheckedFiles.write(file, accepted.orElseThrow().toByteArray());
    } catch (IOException e) {
      log.warn("Cannot note the deployment in {}: {}", file, e.toString());
    }
  }
}
