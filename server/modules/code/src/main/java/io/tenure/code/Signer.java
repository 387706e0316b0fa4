package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.wire.Bundle;
import io.tenure.wire.Deployment;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import java.security.PrivateKey;

/** Signs for the deployer. A label keeps a bundle's signature from passing for a deployment's. */
public interface Signer {
  /** For hosts that accept unsigned deploys. */
  Signer NOBODY = _ -> new byte[0];

  ByteString BUNDLE_LABEL = ByteString.copyFromUtf8("tenure bundle\n");
  ByteString DEPLOYMENT_LABEL = ByteString.copyFromUtf8("tenure deployment\n");

  byte[] signatureOf(byte[] text);

  static Signer of(PrivateKey key) {
    return text -> DeployKeys.sign(key, text);
  }

  default SignedBundle sign(Bundle bundle) {
    ByteString bytes = bundle.toByteString();
    byte[] signature = signatureOf(BUNDLE_LABEL.concat(bytes).toByteArray());
    return SignedBundle.newBuilder()
        .setBundle(bytes)
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }

  default SignedDeployment sign(Deployment deployment) {
    ByteString bytes = deployment.toByteString();
    byte[] signature = signatureOf(DEPLOYMENT_LABEL.concat(bytes).toByteArray());
    return SignedDeployment.newBuilder()
        .setDeployment(bytes)
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }
}
