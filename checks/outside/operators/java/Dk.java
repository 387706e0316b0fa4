@io.tenure.api.KeepsInstance
public final class Dk extends Deed {}
