package io.tenure.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The tests' JVM looks names up here. One name gets no answer until a test allows it. */
public final class SlowNameServer extends InetAddressResolverProvider {
  static final String NAME = "slow.invalid";
  static final CompletableFuture<Void> ASKED = new CompletableFuture<>();
  static final CompletableFuture<Void> MAY_ANSWER = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver usual = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.equals(NAME)) {
          ASKED.complete(null);
          MAY_ANSWER.join();
          throw new UnknownHostException(NAME + " is unknown");
        }
        return usual.lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return usual.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "slow";
  }
}
