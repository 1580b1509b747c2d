// Liana through Jedis's cluster client: `java -cp 'LIBRARIES/*' JedisExample.java HOST PORT`.
//
// It adds a post and a like, and then prints the data of each id that it is given on standard input. For a
// cluster with keys, set LIANA_CA and LIANA_PASSWORD.

import java.io.FileInputStream;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisException;

public class JedisExample {
    static RedisClusterClient liana;
    static String token = ""; // Keep one for each user, in a cookie.

    // Jedis routes a command by the argument that is added with key().
    static Object send(String name, Object id, Object... rest) {
        return liana.executeCommand(new CommandArguments(name::getBytes).key(id.toString()).addObjects(rest));
    }

    static List<?> read(String name, Object id, Object... rest) {
        return (List<?>) send(name, id, with(rest, "SESSION", token));
    }

    static long write(String name, Object id, Object... rest) {
        var reply = (List<?>) send(name, id, with(rest, "SESSION", token, "ONCE", UUID.randomUUID().toString()));
        token = new String((byte[]) reply.get(2));
        return (Long) reply.get(0);
    }

    public static void main(String[] args) throws Exception {
        var config = DefaultJedisClientConfig.builder().socketTimeoutMillis(6000);
        if (System.getenv("LIANA_CA") != null) {
            config.ssl(true).sslSocketFactory(trust(System.getenv("LIANA_CA"))).password(System.getenv("LIANA_PASSWORD"));
        }
        var seed = new HostAndPort(args[0], Integer.parseInt(args[1]));
        liana = RedisClusterClient.builder().nodes(Set.of(seed)).clientConfig(config.build()).build();

        send("LINK.DEFINE", "likes", "INVERSE", "liked_by");
        long post = write("OBJ.ADD", "post", "Hello");
        write("LINK.ADD", 9007199254740993L, "likes", post);
        var links = (List<?>) read("LINK.RANGE", post, "liked_by", 0, 10).get(2);
        System.out.println("liked by " + ((List<?>) links.get(0)).get(0));

        for (var ids = new Scanner(System.in); ids.hasNext(); ) {
            try {
                var found = read("OBJ.GET", ids.next());
                System.out.println(found == null ? "nil" : new String((byte[]) found.get(2)));
            } catch (JedisException error) {
                System.out.println("error: " + error);
            }
        }
        liana.close();
    }

    static Object[] with(Object[] words, Object... more) {
        var all = java.util.Arrays.copyOf(words, words.length + more.length);
        System.arraycopy(more, 0, all, words.length, more.length);
        return all;
    }

    static SSLSocketFactory trust(String authority) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        try (var file = new FileInputStream(authority)) {
            // During a rotation, the file has two authorities.
            for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
                store.setCertificateEntry("liana-" + store.size(), certificate);
            }
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }
}
