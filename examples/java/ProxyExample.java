import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Liana from Java, through `liana proxy`, with the stock Jedis client:
 *
 * <pre>
 * liana proxy --connect 127.0.0.1:7379 --port 6379 &
 * mvn --file examples/cluster-clients/java dependency:copy-dependencies -DoutputDirectory="$PWD/target/jars"
 * java -cp 'target/jars/*' examples/java/ProxyExample.java 127.0.0.1:6379
 * </pre>
 */
public class ProxyExample {
  static final int AUTHOR = 1, FANS = 50;

  static CommandArguments command(String name, Object... words) {
    var command = new CommandArguments(() -> SafeEncoder.encode(name));
    Stream.of(words).forEach(word -> command.add(word.toString()));
    return command;
  }

  /** A write's reply is [result, version, token]. An item of a READ may be an error instead of an array. */
  static Object part(Object reply, int index) {
    if (reply instanceof RuntimeException error) {
      throw error;
    }
    var part = ((List<?>) reply).get(index);
    return part instanceof byte[] text ? SafeEncoder.encode(text) : part;
  }

  public static void main(String[] arguments) {
    // An error may take five seconds.
    var config =
        DefaultJedisClientConfig.builder().password(System.getenv("LIANA_PASSWORD")).socketTimeoutMillis(6000).build();
    try (var liana = RedisClient.builder().hostAndPort(HostAndPort.from(arguments[0])).clientConfig(config).build()) {
      liana.executeCommand(command("LINK.DEFINE", "likes", "INVERSE", "liked_by"));
      liana.executeCommand(command("LINK.DEFINE", "wrote", "INVERSE", "written_by"));

      // A post and the link to it take effect together.
      var post = part(liana.executeCommand(command("OBJ.NEWID")), 0);
      Object token;
      try (var block = liana.multi()) {
        block.sendCommand(command("OBJ.PUT", post, "post", "Hello from Java"));
        block.sendCommand(command("LINK.ADD", AUTHOR, "wrote", post));
        token = part(block.exec().get(0), 2);
      }
      var likes =
          IntStream.range(0, FANS)
              .parallel()
              .mapToObj(fan -> (String) part(liana.executeCommand(command("LINK.ADD", 1000 + fan, "likes", post)), 2));

      // One READ may name ids of any followers. A pool has many connections, so it needs tokens to see the writes.
      var session = token + "." + likes.collect(Collectors.joining("."));
      var replies =
          liana.executeCommand(
              command("READ", "OBJ", post, "COUNT", post, "liked_by", "LINK", AUTHOR, "wrote", post, "SESSION", session));
      var authors = (List<?>) part(part(replies, 2), 2);
      System.out.printf(
          "\"%s\" has %d author and %d likes%n", part(part(replies, 0), 2), authors.size(), part(part(replies, 1), 1));
    }
  }
}
