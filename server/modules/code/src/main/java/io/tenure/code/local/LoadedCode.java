package io.tenure.code.local;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.code.CodeLoader;
import io.tenure.code.CodeRefused;
import io.tenure.code.Deployments;
import io.tenure.host.code.CodeVersion;
import io.tenure.runtime.Application;
import io.tenure.runtime.ApplicationDescription;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Environment;
import io.tenure.runtime.FieldsOfTypes;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.loading.UnpackedLibraries;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.wire.Bundle;
import io.tenure.wire.CodeReply;
import io.tenure.wire.Deployment;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SqlMigration;
import io.tenure.yjs.Yjs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions of the application that one host has loaded: its own jars, the one or two bundles
 * that the deployment runs, and those of a deploy that is being checked. It lets go of all others,
 * in memory and on disk. One thread does all the loading, and any thread may call.
 */
public final class LoadedCode implements CodeLoader {
  private static final Logger log = LoggerFactory.getLogger(LoadedCode.class);

  /** By then the turns of a replaced version have ended, and its objects have been released. */
  private static final Duration RETIREMENT_DELAY = Duration.ofSeconds(30);

  /** {@code ./tenure dev} sets this for its nodes. */
  private static final boolean IS_FOR_DEVELOPMENT = Boolean.getBoolean("tenure.development");

  private record State(Deployment deployment, List<Application> running, CodeVersion version) {}

  private final ScheduledExecutorService worker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("code").daemon().factory());
  private final BundleFiles files;
  private final Applications applications;
  private final ObjectType registry;
  private final ObjectType yjs;

  private volatile Admission admission;

  /** Only the worker uses these six. */
  private final AdmittedShapes admitted;

  private final Map<Bundle, Application> loaded = new HashMap<>();

  /** Their configuration is out of date, but they may run until the next deployment. */
  private final List<Application> outdated = new ArrayList<>();

  private List<SignedBundle> prepared = List.of();
  private Application own;
  private ByteString refusedShapes = ByteString.EMPTY;

  private volatile State state;

  /** {@code own} is what the host was started with, and runs until the cluster has a deployment. */
  public LoadedCode(
      Application own,
      Path folder,
      Applications applications,
      ObjectType registry,
      ObjectType yjs) {
    this.own = own;
    this.files = new BundleFiles(folder);
    this.applications = applications;
    this.registry = registry;
    this.yjs = yjs;
    this.admitted = new AdmittedShapes(folder.resolveSibling("admitted-shapes"));
    this.state = initialState();
  }

  private State initialState() {
    long number = admitted.includes(own) ? 0 : CodeVersion.UNADMITTED;
    return stateOf(Deployment.getDefaultInstance(), number, List.of(own));
  }

  @Override
  public void admitThrough(Admission admission) {
    this.admission = admission;
  }

  @Override
  public CodeVersion present() {
    return state.version();
  }

  public List<Application> running() {
    return state.running();
  }

  /** What the host runs, in words that are the same on all hosts that run the same. */
  public String description() {
    State now = state;
    String digest = now.running().getFirst().digest();
    if (now.deployment().getNumber() == 0) {
      return digest;
    }
    String text = Deployments.describe(now.deployment());
    return Bundles.isOwnJars(now.deployment().getBase())
        ? "%s (--app has %s)".formatted(text, digest)
        : text;
  }

  @Override
  public CompletableFuture<List<TypeFields>> fields() {
    return CompletableFuture.supplyAsync(
        () -> {
          List<TypeFields> types = new ArrayList<>();
          running().forEach(application -> types.addAll(FieldsOfTypes.in(application)));
          if (types.stream().noneMatch(it -> it.type().equals(Yjs.TYPE))) {
            types.add(
                new TypeFields(Yjs.TYPE, Language.JAVA, List.of(), /* hasHiddenFields= */ true));
          }
          return types;
        },
        worker);
  }

  @Override
  public CompletableFuture<List<CodeReply.Types>> prepare(
      List<SignedBundle> bundles, Pieces pieces) {
    return CompletableFuture.supplyAsync(
        () -> {
          prepared = bundles;
          dropUnused();
          return bundles.stream().map(bundle -> typesOf(load(bundle, pieces))).toList();
        },
        worker);
  }

  private CodeReply.Types typesOf(Application application) {
    return CodeReply.Types.newBuilder()
        .addAllNames(application.typeNames())
        .setShapes(shapesOf(application))
        .addAllMigrations(migrationsOf(application))
        .addAllRunningMigrations(
            admittedAndRunning().stream().flatMap(it -> migrationsOf(it).stream()).toList())
        .addAllRunningShapes(admittedAndRunning().stream().map(this::shapesOf).toList())
        .setRefusedShapes(refusedShapes)
        .setIsForDevelopment(IS_FOR_DEVELOPMENT)
        .build();
  }

  private List<Application> admittedAndRunning() {
    return present().deployment() == CodeVersion.UNADMITTED ? List.of() : running();
  }

  private List<SqlMigration> migrationsOf(Application application) {
    try {
      return admitted.migrationsOf(application);
    } catch (ApplicationException e) {
      throw new CodeRefused(e.getMessage(), e);
    }
  }

  private ByteString shapesOf(Application application) {
    try {
      return admitted.shapesOf(application);
    } catch (ApplicationException e) {
      throw new CodeRefused(e.getMessage(), e);
    }
  }

  @Override
  public CompletableFuture<?> install(Deployment deployment, Pieces pieces) {
    return CompletableFuture.runAsync(
        () -> {
          boolean ranOwn = running().contains(own);
          run(deployment, pieces);
          refusedShapes = ByteString.EMPTY;
          if (ranOwn && !running().contains(own)) {
            afterRetirementDelay(this::resetOwnUnlessRunning);
          }
          log.info("Running {}", Deployments.describe(deployment));
          dropUnused();
        },
        worker);
  }

  /**
   * Takes up new jars of the host's own, and loads the bundles afresh with the new configuration.
   */
  public void reload(Application next) {
    Runnable change =
        () -> {
          boolean isWaiting = present().deployment() == CodeVersion.UNADMITTED;
          if (!isWaiting && running().contains(own)) {
            admitOrRetire(next);
          }
          List<Application> replaced = new ArrayList<>(loaded.values());
          replaced.add(own);
          own = next;
          loaded.clear();
          if (isWaiting) {
            state = initialState();
          } else {
            run(
                state.deployment(),
                (_, _) ->
                    CompletableFuture.failedFuture(new CodeRefused("a bundle's copy is damaged")));
          }
          replaced.forEach(this::retireLater);
        };
    try {
      CompletableFuture.runAsync(change, worker).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CodeRefused refused ? refused : e;
    }
  }

  private void admitOrRetire(Application next) {
    try {
      refusedShapes = shapesOf(next);
      admit(next, state.deployment(), /* isDeployed= */ false);
      refusedShapes = ByteString.EMPTY;
      admitted.replaceWith(Stream.concat(Stream.of(next), running().stream()).toList());
    } catch (RuntimeException e) {
      next.retire();
      throw e;
    }
  }

  /** A deploy has recorded its bundles' shapes already, unless an earlier release has made it. */
  private void admit(Application application, Deployment deployment, boolean isDeployed) {
    ShapeOffer offer =
        ShapeOffer.newBuilder()
            .addShapes(shapesOf(application))
            .addAllMigrations(migrationsOf(application))
            .addAllTypesWithComputedFields(application.typesWithComputedFields())
            .setDeployment(deployment.getNumber())
            .setIsDeployed(isDeployed)
            .build();
    if (!admitted.includes(application)) {
      admission.request(offer).join();
    }
  }

  private void run(Deployment deployment, Pieces pieces) {
    List<Application> running =
        Deployments.running(deployment).stream().map(it -> load(it, pieces)).toList();
    if (Bundles.isOwnJars(deployment.getBase())) {
      requireOwnTypes(deployment.getOwnTypesList(), running.getLast());
    }
    running.forEach(it -> admit(it, deployment, /* isDeployed= */ !it.equals(own)));
    admitted.replaceWith(running);
    state = stateOf(deployment, deployment.getNumber(), running);
  }

  /** The candidate would get every name of a type that this host alone lacks in its base. */
  private void requireOwnTypes(List<String> expected, Application candidate) {
    Set<String> present = own.typeNames();
    List<String> lacking =
        expected.stream()
            .filter(type -> !present.contains(type))
            .filter(type -> present.isEmpty() || candidate.type(type).isPresent())
            .toList();
    if (!lacking.isEmpty()) {
      throw new CodeRefused(
          "it runs the jars of --app, and this host's lack the types %s. Start it with the others' --app, or deploy a jar to all names"
              .formatted(lacking));
    }
  }

  private State stateOf(Deployment deployment, long number, List<Application> running) {
    Application base = running.getFirst();
    Application candidate = running.getLast();
    int percent = deployment.getPercent();
    Map<String, ObjectType> builtIn =
        Map.of(ApplicationDescription.TYPE, new ApplicationDescription(base), Yjs.TYPE, yjs);
    var version =
        new CodeVersion(
            number,
            (typeName, object) -> {
              Optional<ObjectType> type =
                  (Deployments.isAmong(percent, object) ? candidate : base).type(typeName);
              if (type.isPresent()) {
                return type;
              } else if (object.equals(RegistryCalls.OBJECT)) {
                return Optional.of(registry);
              }
              // The candidate's objects may use any name of a type that only it has.
              return candidate.type(typeName).or(() -> Optional.ofNullable(builtIn.get(typeName)));
            });
    return new State(deployment, running, version);
  }

  /** What is loaded already is used only if the configuration has not changed since. */
  private Application load(SignedBundle signed, Pieces pieces) {
    if (Bundles.isOwnJars(signed)) {
      own = withPresentConfig(own);
      return own;
    }
    return loaded.compute(
        Bundles.open(signed),
        (bundle, known) -> known == null ? fetchAndLoad(bundle, pieces) : withPresentConfig(known));
  }

  private Application withPresentConfig(Application known) {
    Environment present = applications.readEnvironment();
    if (known.config().equals(present.config())) {
      return known;
    }
    Application fresh = known.copyFor(present);
    outdated.add(known);
    return fresh;
  }

  private Application fetchAndLoad(Bundle bundle, Pieces pieces) {
    try {
      Path file = files.fetch(bundle, pieces);
      return switch (bundle.getKind()) {
        case JAR -> applications.loadFrom(List.of(file));
        case JARS -> applications.loadFrom(JarBundles.unpack(file));
        default -> throw new CodeRefused("this kind of bundle needs a later release");
      };
    } catch (ApplicationException e) {
      // The operator has never seen the copy's path.
      throw new CodeRefused(e.getMessage().replace(files.folderOf(bundle) + File.separator, ""), e);
    } catch (IOException e) {
      throw new CodeRefused("cannot save the bundle: " + e, e);
    }
  }

  private void dropUnused() {
    List<Bundle> used =
        Stream.concat(prepared.stream(), Deployments.running(state.deployment()).stream())
            .filter(it -> !Bundles.isOwnJars(it))
            .map(Bundles::open)
            .toList();
    for (Bundle bundle : List.copyOf(loaded.keySet())) {
      if (!used.contains(bundle)) {
        retireLater(loaded.remove(bundle));
      }
    }
    outdated.stream().filter(it -> !running().contains(it)).forEach(this::retireLater);
    outdated.retainAll(running());
    try {
      files.keepOnly(used);
    } catch (IOException e) {
      log.warn("Cannot delete the copies of earlier bundles: {}", e.toString());
    }
  }

  private void retireLater(Application replaced) {
    afterRetirementDelay(replaced::retire);
  }

  /** A rollback may need the host's own jars again, but not their threads and static fields. */
  private void resetOwnUnlessRunning() {
    if (!running().contains(own)) {
      own.reload();
      own.retireScripts();
    }
  }

  private void afterRetirementDelay(Runnable retirement) {
    var _ =
        worker.schedule(
            () -> {
              retirement.run();
              worker.execute(LoadedCode::collectOldClasses);
            },
            RETIREMENT_DELAY.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /**
   * Only a full collection unloads classes, and a roomy heap may see none for hours. Until then,
   * every loop in object code takes the slow way through its stop check. ZGC pauses nobody for it.
   */
  private static void collectOldClasses() {
    Application.forgetOldClasses();
    System.gc();
    UnpackedLibraries.deleteUnused();
  }
}
