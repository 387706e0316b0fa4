package io.tenure.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.MemoryState;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Bundle;
import io.tenure.wire.BundlePiece;
import io.tenure.wire.Deployment;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegistryTest {
  private final KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
  private final Signer deployer = Signer.of(keys.getPrivate());
  private final Signer stranger =
      Signer.of(KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate());
  private final Registry registry =
      new Registry(DeployTrust.ofKeys(() -> List.of(keys.getPublic())), () -> "ours");
  private final MemoryState state = new MemoryState();

  RegistryTest() throws GeneralSecurityException {}

  @Test
  void withoutTheDeployersSignature_nothingIsStoredOrActivated() {
    Deployment next = next(upload(1));

    assertRefused(RegistryCalls.STAGE, stranger.sign(bundle(2)), "no key");
    assertRefused(RegistryCalls.STAGE, Signer.NOBODY.sign(bundle(2)), "only signed");
    assertRefused(RegistryCalls.PUT, piece(1).setContent(content(2)).build(), "not part of");
    assertRefused(RegistryCalls.ACTIVATE, stranger.sign(next), "no key");
    assertRefused(RegistryCalls.ACTIVATE, deployer.sign(next(stranger.sign(bundle(1)))), "no key");
    assertRefused(
        RegistryCalls.ACTIVATE,
        deployer.sign(next.toBuilder().setCluster("staging").build()),
        "another cluster");
    assertThat(present().getNumber()).isZero();
  }

  @Test
  void deploymentIsRepeatedReplayedOrOvertaken_onlyTheRepeatSucceeds() {
    SignedDeployment first = deployer.sign(next(upload(1)));
    SignedDeployment rival = deployer.sign(next(upload(1)).toBuilder().setNumber(9).build());
    call(RegistryCalls.ACTIVATE, first);
    call(RegistryCalls.ACTIVATE, first);
    assertRefused(RegistryCalls.ACTIVATE, rival, "in between");
    deploy(2);

    assertRefused(RegistryCalls.ACTIVATE, first, "in between");
    assertThat(present().getNumber()).isEqualTo(2);
  }

  @Test
  void anotherUploadBegins_theFirstIsDeletedAndCannotBeActivated() {
    Deployment next = next(upload(1));
    upload(2);

    assertRefused(RegistryCalls.ACTIVATE, deployer.sign(next), "in between");
    assertRefused(RegistryCalls.PIECE, piece(1).build(), "no longer has");
  }

  @Test
  void manyDeploys_leaveFiveVersionsToRollBackTo() {
    IntStream.rangeClosed(1, 9).forEach(this::deploy);
    assertRefused(RegistryCalls.PIECE, piece(3).build(), "no longer has");

    for (int version = 8; version >= 4; version--) {
      call(RegistryCalls.ACTIVATE, deployer.sign(numbered(Deployments.rollBack(present()))));
      assertThat(Bundles.open(present().getBase())).isEqualTo(bundle(version));
      assertThat(call(RegistryCalls.PIECE, piece(version).build())).isEqualTo(content(version));
    }
    assertThatThrownBy(() -> Deployments.rollBack(present())).hasMessageContaining("no earlier");
  }

  @Test
  void rollout_neverTakesANameBack() {
    Deployment tenth = Deployments.rollOut(present(), upload(1), 10).build();
    List<String> chosen =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "counter/" + i)
            .filter(it -> Deployments.isAmong(10, it))
            .toList();

    assertThat(chosen).hasSizeBetween(900, 1100).allMatch(it -> Deployments.isAmong(11, it));
    assertThatThrownBy(() -> Deployments.rollOut(tenth, upload(2), 9))
        .hasMessageContaining("at least --percent 10");
  }

  private void deploy(int version) {
    call(RegistryCalls.ACTIVATE, deployer.sign(next(upload(version))));
  }

  private SignedBundle upload(int version) {
    SignedBundle signed = deployer.sign(bundle(version));
    call(RegistryCalls.STAGE, signed);
    call(RegistryCalls.PUT, piece(version).setContent(content(version)).build());
    return signed;
  }

  private Deployment next(SignedBundle bundle) {
    return numbered(Deployments.rollOut(present(), bundle, Deployments.ALL_NAMES));
  }

  private static Deployment numbered(Deployment.Builder next) {
    return next.setCluster("ours").setNumber(next.getReplaces() + 1).build();
  }

  private Deployment present() {
    return Deployments.open(
        Bundles.parse(
            SignedDeployment.parser(), call(RegistryCalls.CURRENT, Bundle.getDefaultInstance())));
  }

  private static ByteString content(int version) {
    return ByteString.copyFromUtf8("version " + version);
  }

  private static Bundle bundle(int version) {
    return Bundles.describe(Bundle.Kind.JAR, content(version));
  }

  private static BundlePiece.Builder piece(int version) {
    return BundlePiece.newBuilder().setSha256(bundle(version).getSha256());
  }

  private void assertRefused(String method, Message argument, String why) {
    assertThatThrownBy(() -> call(method, argument))
        .isInstanceOf(CodeRefused.class)
        .hasMessageContaining(why);
  }

  private ByteString call(String method, Message argument) {
    var arguments = new Arguments(argument.toByteString(), false, Optional::empty, 0, "");
    Outcome outcome = registry.newInstance(RegistryCalls.OBJECT).run(method, arguments, state);
    if (outcome instanceof Outcome.Rejected refusal) {
      throw new CodeRefused(refusal.detail());
    }
    return ((Outcome.Returned) outcome).json();
  }
}
