// Liana through Lettuce's cluster client: `java -cp 'LIBRARIES/*' LettuceExample.java HOST PORT`.
//
// It adds a post and a like, and then prints the data of each id that it is given on standard input. For a
// cluster with keys, set LIANA_CA and LIANA_PASSWORD.

import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.UUID;

public class LettuceExample {
    static RedisClusterCommands<String, String> liana;
    static String token = ""; // Keep one for each user, in a cookie.

    // Lettuce routes a command by the argument that is added with addKey().
    static CommandArgs<String, String> key(Object id) {
        return new CommandArgs<>(StringCodec.UTF8).addKey(id.toString());
    }

    static List<Object> send(String name, CommandArgs<String, String> args) {
        return liana.dispatch(new Name(name), new ArrayOutput<>(StringCodec.UTF8), args);
    }

    static List<Object> read(String name, CommandArgs<String, String> args) {
        return send(name, args.add("SESSION").add(token));
    }

    static long write(String name, CommandArgs<String, String> args) {
        var reply = send(name, args.add("SESSION").add(token).add("ONCE").add(UUID.randomUUID().toString()));
        token = (String) reply.get(2);
        return (Long) reply.get(0);
    }

    public static void main(String[] args) {
        var seed = RedisURI.builder().withHost(args[0]).withPort(Integer.parseInt(args[1]));
        // By default, Lettuce asks for the slots at most every 30 s.
        var refresh = ClusterTopologyRefreshOptions.builder().adaptiveRefreshTriggersTimeout(Duration.ofSeconds(1));
        var options = ClusterClientOptions.builder().topologyRefreshOptions(refresh.build());
        if (System.getenv("LIANA_CA") != null) {
            seed.withSsl(true).withPassword(System.getenv("LIANA_PASSWORD").toCharArray());
            options.sslOptions(SslOptions.builder().trustManager(new File(System.getenv("LIANA_CA"))).build());
        }
        var client = RedisClusterClient.create(seed.withTimeout(Duration.ofSeconds(6)).build());
        client.setOptions(options.build());
        liana = client.connect().sync();

        var likes = key("likes").add("INVERSE").add("liked_by");
        liana.dispatch(new Name("LINK.DEFINE"), new StatusOutput<>(StringCodec.UTF8), likes);
        long post = write("OBJ.ADD", key("post").add("Hello"));
        write("LINK.ADD", key(9007199254740993L).add("likes").add(post));
        var links = (List<?>) read("LINK.RANGE", key(post).add("liked_by").add(0).add(10)).get(2);
        System.out.println("liked by " + ((List<?>) links.get(0)).get(0));

        for (var ids = new Scanner(System.in); ids.hasNext(); ) {
            try {
                var found = read("OBJ.GET", key(ids.next()));
                System.out.println(found.size() == 3 ? found.get(2) : "nil");
            } catch (RedisException error) {
                System.out.println("error: " + error);
            }
        }
        client.shutdown();
    }

    record Name(String text) implements io.lettuce.core.protocol.ProtocolKeyword {
        public byte[] getBytes() {
            return text.getBytes();
        }

        public String toString() {
            return text;
        }
    }
}
