package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.wire.Deployment;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import java.security.PublicKey;
import java.util.List;
import java.util.function.Supplier;

/**
 * Whose code a host runs. The host that has the registry asks this before it stores anything, and
 * every host asks again before it loads anything, since any host can write to the registry's rows.
 * Each method throws {@link CodeRefused} if the answer is no.
 */
public interface DeployTrust {
  DeployTrust NOBODY =
      (_, _) -> {
        throw new CodeRefused(
            "the host was not told to accept deploys: start it with --accept-deploys");
      };

  DeployTrust ANYBODY = (_, _) -> {};

  void check(ByteString text, ByteString signature);

  static DeployTrust ofKeys(Supplier<List<PublicKey>> keys) {
    return (text, signature) -> {
      if (signature.isEmpty()) {
        throw new CodeRefused("the host accepts only signed deploys: give the command --key");
      } else if (keys.get().stream()
          .noneMatch(
              key -> DeployKeys.hasSigned(key, text.toByteArray(), signature.toByteArray()))) {
        throw new CodeRefused("no key in the host's --accept-deploys has signed this code");
      }
    };
  }

  default void verify(SignedBundle signed) {
    check(Signer.BUNDLE_LABEL.concat(signed.getBundle()), signed.getSignature());
  }

  default void verify(SignedDeployment signed) {
    check(Signer.DEPLOYMENT_LABEL.concat(signed.getDeployment()), signed.getSignature());
  }

  /** The host's own jars need no signature. */
  default void verifyAll(List<SignedBundle> bundles) {
    bundles.stream().filter(it -> !Bundles.isOwnJars(it)).forEach(this::verify);
  }

  /** Checks the deployment, and the bundles that it runs. */
  default Deployment open(SignedDeployment signed) {
    verify(signed);
    Deployment deployment = Deployments.open(signed);
    verifyAll(Deployments.running(deployment));
    return deployment;
  }
}
