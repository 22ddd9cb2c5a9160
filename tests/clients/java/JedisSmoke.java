import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.params.SetParams;
import redis.clients.jedis.resps.ScanResult;

/** Jedis at its default settings. */
public final class JedisSmoke {
    private static final ProtocolCommand ONCE = () -> "ONCE".getBytes(StandardCharsets.US_ASCII);
    private static final int PIPELINED = 10_000;

    private JedisSmoke() {}

    public static void main(String[] arguments) {
        HostAndPort router = new HostAndPort("127.0.0.1", Integer.parseInt(System.getenv("PORT")));
        String password = System.getenv("REDISCLI_AUTH");
        try (Jedis jedis = new Jedis(router, DefaultJedisClientConfig.builder().password(password).build())) {
            expect("OK", jedis.set("java:text", "first", SetParams.setParams().nx()));
            expect(Arrays.asList("first", null), jedis.mget("java:text", "java:missing"));
            expect(1L, jedis.incr("java:count"));

            String[] posting = {"p1", "ADJUST", "{java}:balance", "100", "SET", "{java}:record:1", "opened"};
            expect(100L, jedis.sendCommand(ONCE, posting));
            expect(100L, jedis.sendCommand(ONCE, posting));

            Transaction committed = jedis.multi();
            committed.incr("{java}:balance");
            committed.get("{java}:record:1");
            expect(List.of(101L, "opened"), committed.exec());

            jedis.watch("{java}:balance");
            jedis.decr("{java}:balance");
            Transaction aborted = jedis.multi();
            aborted.set("{java}:balance", "0");
            expect(null, aborted.exec());

            Pipeline pipeline = jedis.pipelined();
            for (int count = 0; count < PIPELINED; count++) {
                pipeline.incr("java:count");
            }
            expect(PIPELINED + 1L, pipeline.syncAndReturnAll().get(PIPELINED - 1));

            expect(List.of("java:count", "java:text"), scan(jedis, "java:*"));
        }
        System.out.println("passed");
    }

    private static List<String> scan(Jedis jedis, String pattern) {
        List<String> keys = new ArrayList<>();
        String cursor = ScanParams.SCAN_POINTER_START;
        do {
            ScanResult<String> step = jedis.scan(cursor, new ScanParams().match(pattern).count(1));
            keys.addAll(step.getResult());
            cursor = step.getCursor();
        } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
        return keys;
    }

    private static void expect(Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("expected " + expected + " but got " + actual);
        }
    }
}
