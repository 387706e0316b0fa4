package io.tenure.wire;

/**
 * The name and the methods of the registry, the built-in object that stores deployed code.
 * Arguments and results are the messages of code.proto, and not JSON. Every call may be repeated.
 */
public final class RegistryCalls {
  /** No class can have this type name, because of its dot. */
  public static final String OBJECT = ".code/registry";

  /** Gives the present {@link SignedDeployment}, which is empty before the first deploy. */
  public static final String CURRENT = "current";

  /** Begins the upload of a {@link SignedBundle}, and gives its {@link MissingPieces}. */
  public static final String STAGE = "stage";

  /** Stores a {@link BundlePiece} of the bundle that is being uploaded. */
  public static final String PUT = "put";

  /** Gives the content of a {@link BundlePiece}. */
  public static final String PIECE = "piece";

  /** Makes a {@link SignedDeployment} the present one. */
  public static final String ACTIVATE = "activate";

  /** Notes that a command has seen the deployment of a {@link CodeRequest} come into force. */
  public static final String CONFIRM = "confirm";

  /** Gives the highest deployment that has been confirmed, as a {@link CodeRequest}. */
  public static final String CONFIRMED = "confirmed";

  /** Compares and records the shapes of a {@link ShapeOffer}, whose code a host is about to run. */
  public static final String ADMIT = "admit";

  /** Drops the recorded shapes that a {@link ShapeOffer} names as forgotten. */
  public static final String FORGET = "forget";

  /** A host that cannot take up what the registry gave it reports this, followed by the reason. */
  public static final String CANNOT_RUN = "this host cannot run the cluster's deployment: ";

  /** How the registry's refusal of some shapes begins. */
  public static final String UNCERTAIN = "the meaning of stored values would not be certain.";

  private RegistryCalls() {}
}
