package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.code.DeployTrust;
import io.tenure.code.Signer;
import io.tenure.wire.Bundle;
import io.tenure.wire.Deployment;
import io.tenure.wire.SignedDeployment;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host has accepted a rollback, by the new key, to a bundle that the old key has signed. */
class RememberingTrustTest {
  private final KeyPair oldKey = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
  private final KeyPair newKey = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
  private final SignedDeployment rollback = deployment(3);
  @TempDir private Path folder;

  RememberingTrustTest() throws GeneralSecurityException {}

  @BeforeEach
  void accept() {
    assertThat(startWith(oldKey, newKey).open(rollback).getNumber()).isEqualTo(3);
  }

  @Test
  void theOldKeyIsRemoved_theRestartedHostGoesOn() {
    assertThat(startWith(newKey).open(rollback).getNumber()).isEqualTo(3);
  }

  @Test
  void theOldKeyIsRemoved_noOtherDeploymentMayRunWhatItSigned() {
    assertThatThrownBy(() -> startWith(newKey).open(deployment(4))).hasMessageContaining("no key");
  }

  @Test
  void theDeploymentsOwnKeyIsRemoved_theRestartedHostRefusesIt() {
    assertThatThrownBy(() -> startWith(oldKey).open(rollback)).hasMessageContaining("no key");
  }

  private DeployTrust startWith(KeyPair... keys) {
    return new RememberingTrust(
        DeployTrust.ofKeys(() -> Stream.of(keys).map(KeyPair::getPublic).toList()),
        folder.resolve("deployment"),
        Runnable::run);
  }

  private SignedDeployment deployment(int number) {
    Bundle bundle = Bundle.newBuilder().setSha256(ByteString.copyFrom(new byte[32])).build();
    return Signer.of(newKey.getPrivate())
        .sign(
            Deployment.newBuilder()
                .setNumber(number)
                .setBase(Signer.of(oldKey.getPrivate()).sign(bundle))
                .build());
  }
}
