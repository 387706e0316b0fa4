package io.tenure.code;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.code.local.Applications;
import io.tenure.code.local.JarBundles;
import io.tenure.code.local.LoadedCode;
import io.tenure.host.code.CodeVersion;
import io.tenure.host.code.UnknownType;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Jars;
import io.tenure.wire.Address;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.CodeReply;
import io.tenure.wire.Deployment;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import io.tenure.wire.Restore;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import io.tenure.wire.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A host with real jars, and a registry that says whatever a thief of a host's key might make it
 * say.
 */
class CodeFollowerTest {
  @TempDir Path folder;
  private final ManualLoop loop = new ManualLoop();
  private final KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
  private final Signer deployer = Signer.of(keys.getPrivate());
  private final Signer thief =
      Signer.of(KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate());
  private SignedDeployment current;
  private ByteString content;
  private LoadedCode code;
  private CodeFollower follower;
  private int readings;
  private Layout layout;
  private Map<String, String> config = Map.of();

  CodeFollowerTest() throws GeneralSecurityException {}

  @BeforeEach
  void start() {
    code =
        new LoadedCode(
            Application.load(List.of()),
            folder.resolve("code"),
            new ConfiguredJars(),
            new UnknownType(),
            new UnknownType());
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setCluster("ours")
            .setVersion(1)
            .addGroups(Group.newBuilder().setId(1).setKind(Group.Kind.PARTITION).setFounded(true))
            .addGroups(
                Group.newBuilder()
                    .setId(2)
                    .setKind(Group.Kind.SHARD)
                    .setFounded(true)
                    .addHosts("host"));
    layout = new Layout(map.build());
    var context =
        new Context(
            NodeInfo.getDefaultInstance(),
            Address.code("host"),
            loop,
            (_, _) -> {},
            new SplittableRandom(1),
            () -> layout,
            new SimpleMeterRegistry());
    CallRouter registry =
        (_, _, then) ->
            loop.execute(
                () ->
                    then.accept(
                        Reply.newBuilder()
                            .setStatus(Status.OK)
                            .setValue(current.toByteString())
                            .build()));
    follower =
        new CodeFollower(
            context,
            registry,
            DeployTrust.ofKeys(() -> List.of(keys.getPublic())),
            new AwaitedLoader());
  }

  @Test
  void registryLies_theHostRunsNothingUntilItIsToldTheTruth() throws IOException {
    JarBundles.Packed good = pack("Good");
    JarBundles.Packed evil = pack("Evil");
    Deployment truth = deployment(1, deployer.sign(good.bundle()));
    follower.catchUp(() -> readings++);

    assertRefused(thief.sign(deployment(1, thief.sign(evil.bundle()))), evil, "no key");
    assertRefused(deployer.sign(deployment(1, thief.sign(evil.bundle()))), evil, "no key");
    assertRefused(deployer.sign(truth), evil, "SHA-256");
    assertRefused(
        deployer.sign(truth.toBuilder().setCluster("staging").build()), good, "another cluster");

    offer(deployer.sign(truth), good);
    assertThat(readings).isOne();
    assertThat(follower.trouble()).isEmpty();
    assertThat(code.running().getFirst().typeNames()).containsExactly("good");
  }

  @Test
  void theClusterWasRestored_itRunsItsAncestorsDeploymentAndNoStrangers() throws IOException {
    Restore origin =
        Restore.newBuilder().setBackup("monday").setIsComplete(true).addAncestors("lost").build();
    layout = new Layout(layout.map().toBuilder().setGeneration(1).setRestore(origin).build());
    JarBundles.Packed good = pack("Good");
    Deployment.Builder made = deployment(1, deployer.sign(good.bundle())).toBuilder();
    follower.catchUp(() -> readings++);

    assertRefused(deployer.sign(made.setCluster("staging").build()), good, "another cluster");

    offer(deployer.sign(made.setCluster("lost").build()), good);
    assertThat(follower.present().deployment()).isOne();
  }

  /** Release 0.3.0 left no list of ancestors in the map. */
  @Test
  void anEarlierReleaseHasRestoredTheCluster_itGoesOnWithItsCodeAndRunsNoStrangers()
      throws IOException {
    Restore origin = Restore.newBuilder().setBackup("monday").setIsComplete(true).build();
    layout = new Layout(layout.map().toBuilder().setGeneration(1).setRestore(origin).build());
    JarBundles.Packed good = pack("Good");
    JarBundles.Packed staged = pack("Staged");
    Deployment.Builder own = deployment(1, deployer.sign(good.bundle())).toBuilder();
    Deployment.Builder foreign = deployment(2, deployer.sign(staged.bundle())).toBuilder();
    follower.catchUp(() -> readings++);
    offer(deployer.sign(own.setCluster("lost").build()), good);

    ClusterMap.Builder map = layout.map().toBuilder();
    map.getRestoreBuilder().addAncestors(follower.signedFor().orElseThrow());
    layout = new Layout(map.build());
    follower.catchUp(() -> readings++);
    offer(deployer.sign(foreign.setCluster("staging").build()), staged);

    assertThat(map.getRestore().getAncestorsList()).containsExactly("lost");
    assertThat(follower.trouble()).get().asString().contains("another cluster");
    assertThat(code.running().getFirst().typeNames()).containsExactly("good");
  }

  /** The rollback was accepted while other hosts still had the former key. */
  @Test
  void theBasesKeyIsRemovedAfterARollback_aHostThatNeverRanItRefusesIt()
      throws GeneralSecurityException, IOException {
    Signer former =
        Signer.of(KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate());
    JarBundles.Packed good = pack("Good");
    follower.catchUp(() -> readings++);

    assertRefused(deployer.sign(deployment(3, former.sign(good.bundle()))), good, "no key");
  }

  @Test
  void registryGoesBackToAnEarlierDeployment_theHostDoesNot() throws IOException {
    JarBundles.Packed first = pack("First");
    JarBundles.Packed second = pack("Second");
    follow(1, first);
    follow(2, second);
    follow(1, first);

    assertThat(code.running().getFirst().typeNames()).containsExactly("second");
    assertThat(folder.resolve("code").toFile().list()).hasSize(1);
  }

  @Test
  void copyOnDiskIsChangedBeforeARestart_itIsFetchedAgain() throws IOException {
    JarBundles.Packed good = pack("Good");
    follow(1, good);
    Path copy = folder.resolve("code").toFile().listFiles()[0].toPath().resolve("bundle");
    Files.write(copy, pack("Evil").content().toByteArray());

    start();
    follow(1, good);

    assertThat(code.running().getFirst().typeNames()).containsExactly("good");
  }

  @Test
  void rolloutRestsOnJarsThatThisHostLacks_itRunsNothingUntilTheRolloutEnds() throws IOException {
    JarBundles.Packed good = pack("Good");
    Deployment rollout =
        deployment(1, SignedBundle.getDefaultInstance()).toBuilder()
            .setCandidate(deployer.sign(good.bundle()))
            .setPercent(10)
            .addOwnTypes("good")
            .build();
    follower.catchUp(() -> readings++);

    assertRefused(deployer.sign(rollout), good, "lack the types [good]");

    follow(2, good);
    assertThat(follower.trouble()).isEmpty();
  }

  @Test
  void configurationChanges_aRepeatedDeployAndARollbackTakeItUp() throws IOException {
    JarBundles.Packed good = pack("Good");
    follow(1, good);

    config = Map.of("secret", "february");
    follow(2, good);
    assertThat(code.running().getFirst().config()).isEqualTo(config);

    config = Map.of("secret", "march");
    follower.catchUp(() -> readings++);
    offer(deployer.sign(deployment(3, SignedBundle.getDefaultInstance())), good);
    assertThat(code.running().getFirst().config()).isEqualTo(config);
  }

  @Test
  void ownJarIsOverwrittenAndConfigurationChanges_aRollbackRunsWhatTheHostStartedWith()
      throws IOException {
    Path jar = Files.write(folder.resolve("own.jar"), pack("First").content().toByteArray());
    var own =
        new LoadedCode(
            Application.load(List.of(jar)),
            folder.resolve("other"),
            new ConfiguredJars(),
            new UnknownType(),
            new UnknownType());
    Files.delete(jar);
    Files.write(jar, pack("Second").content().toByteArray());
    config = Map.of("secret", "february");

    own.install(deployment(1, SignedBundle.getDefaultInstance()), (_, _) -> null).join();

    assertThat(own.running().getFirst().typeNames()).containsExactly("first");
    assertThat(own.running().getFirst().config()).isEqualTo(config);
  }

  private void follow(int number, JarBundles.Packed packed) {
    follower.catchUp(() -> readings++);
    offer(deployer.sign(deployment(number, deployer.sign(packed.bundle()))), packed);
  }

  private void assertRefused(SignedDeployment deployment, JarBundles.Packed packed, String why) {
    offer(deployment, packed);
    assertThat(follower.trouble().orElseThrow()).contains(why);
    assertThat(follower.present().deployment()).isZero();
    assertThat(readings).isZero();
  }

  private void offer(SignedDeployment deployment, JarBundles.Packed packed) {
    current = deployment;
    content = packed.content();
    loop.runFor(3000);
  }

  private static Deployment deployment(int number, SignedBundle base) {
    return Deployment.newBuilder().setCluster("ours").setNumber(number).setBase(base).build();
  }

  private JarBundles.Packed pack(String type) throws IOException {
    return JarBundles.pack(
        List.of(
            Jars.compile(
                folder, "App", "public static class %s extends DurableObject {}".formatted(type))));
  }

  private final class ConfiguredJars implements Applications {

    @Override
    public Application loadFrom(List<Path> jars) {
      return Application.load(jars, Environment.of(config));
    }

    @Override
    public Environment readEnvironment() {
      return Environment.of(config);
    }
  }

  /** Waits for the loading, since no other thread may use a manual loop. */
  private final class AwaitedLoader implements CodeLoader {
    @Override
    public void admitThrough(Admission admission) {
      code.admitThrough(_ -> CompletableFuture.completedFuture(null));
    }

    @Override
    public CodeVersion present() {
      return code.present();
    }

    @Override
    public CompletableFuture<List<CodeReply.Types>> prepare(
        List<SignedBundle> bundles, Pieces pieces) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> install(Deployment deployment, Pieces pieces) {
      CompletableFuture<?> work =
          code.install(deployment, (_, _) -> CompletableFuture.completedFuture(content));
      work.handle((_, _) -> null).join();
      return work;
    }
  }
}
