public final class Da extends Deed {}
